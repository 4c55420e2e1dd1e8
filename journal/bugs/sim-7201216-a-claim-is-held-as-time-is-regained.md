# sim-7201216: a claim is turned away just as log time is regained

**Found by** fresh seeds, as `tallow-sim 7201216` at 0.7.0. It is open.

**How it shows.** `BadEntry`. After an accepted loss, the leader answers two claims with `HadExpired`, which their clients get as a 503. The answer leaves in the same instant in which the entry `TimeRegained` commits.
The judge allows that objection only before this entry.

**Likely cause.** The leader decided before that entry, and the judge goes by the position at which the answer was sent. If so, the judge is wrong and the bank is not. That is from reading the trace, and is not proven.

**No test yet.** The seed shows it only until the code changes.
