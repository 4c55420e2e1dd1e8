# brink-2: the gateway let go of a spend that had committed

**Found by** a tester (a model). A design review (by a model) read the second way in the code.

**How it showed.** A bank's last signer was killed, and came back 5 s later. Up to 23 swaps got 503 `unavailable` after 3 s, and their coins were spent. A stock wallet that gets a 503 throws its outputs away.
A full lane could also displace such a spend for a newcomer.

**Cause.** Three places each guessed in their own way whether a spend might have committed. The limit of 3 s went by the time of the last ping, and a payment is quicker than a round of pings. Displacement did not ask at all.

**Fix.** A spend is *in doubt* once a signer has had it and has not said that it sent no claim. A signer that hands back a spend whose claim it has sent now says `Undecided`. A spend in doubt is never displaced,
and waits its 55 s even at a gateway that is cut off. All three places read that one flag.

A gateway also moves work from a stalled signer only to one that has answered since the stall began. At the start of a cut it used to send work to signers behind that cut, and all of that would now be in doubt.

**Cost.** The spends that a zone claimed in the first moments of a cut wait there for up to 55 s, where they got a 503 after 3 s.

**Tests.** `in_doubt.rs` in the gateway's tests.
