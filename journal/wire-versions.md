# One wire version

## The problem

At first each side refused any version but its own, so every change to a message meant stopping the whole bank.

## What was tried

Release 0.2.0 had each side send the newest and the oldest version that it speaks, and take the newest in common. That cost no further
round trip. TLS's ALPN could do the same, but its failure is an alert that names no version.

We guessed that the next release would use the range. It did not: the range was `2..=2`, and fed only a metric. Using it means encoding
for each link, while messages are queued as bytes before a link connects. It also means keeping new kinds of entry out of the log until every
node can read them, and keeping the old protocol's logic alive beside the new, untested by the simulator.

## What was chosen

One number again. A release that keeps it is rolled out a zone at a time, and one that changes it stopped the bank once, until [all nodes could switch together](upgrades.md).
The number stands where both earlier releases had their first, so this release names their version with no code for them. Operators'
commands keep no log, so they report the conflict themselves when no sequencer answers.
