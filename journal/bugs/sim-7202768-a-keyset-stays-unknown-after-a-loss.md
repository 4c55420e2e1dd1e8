# sim-7202768: a keyset stays unknown after an accepted loss

**Found by** fresh seeds, as `tallow-sim 7202768` at 0.7.0. It fails at adb2ad5f too. It is open, and its cause is not traced.

**How it shows.** `Stuck`. Most nodes get backups from before others were replaced, just after a change of the schedule and during `rotate seed`. The operator accepts an unknown loss.
Spends and status queries that name one keyset, which clients had used 5 s before the disaster, then get a 503 for a whole minute: "the keyset or quote is not known, but the bank may not have reached it yet".
`recover` named no lost keyset. The judge saw no wrong answer, but that keyset's coins could not be spent.

**No test yet.** The seed shows it only until the code changes.
