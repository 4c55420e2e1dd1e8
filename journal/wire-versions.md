# A range of wire versions

## The problem

Each side refused any version but its own, so every change to a message meant stopping the whole bank.

## What was chosen

Each side sends the newest and the oldest version that it speaks, and both take the newest in common. That costs no further round trip.
TLS's ALPN could do the same, but its failure is an alert that names no version, and 0.1.0 offers none.

The newest version comes first, where version 1 had its only one, and is judged before the second is read. So 0.1.0 and this release each
name the other's version, with no code for version 1. We ran them against each other to check. Operators' commands keep no log, so they
report the conflict themselves when no sequencer answers.

There is one version so far, and the agreed one only shows in `tallow_peer_wire_version`. A release that adds a second must encode for each
link. Messages are queued as bytes before a link connects, so it should use the older encoding until the link's version is known. It must
also keep new kinds of entry out of the log until every node can read them.
