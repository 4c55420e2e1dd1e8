# strand-2: an older log was dropped for its last entry

- **Found by** a tester of recovery's fixes (a model). It is what the fix of [keep-5](keep-5-an-older-log-gave-nothing.md) left.
- **How it showed.** A cut-off leader's log held 20 confirmed spends and one that never committed. After a recovery, and the loss of every store, it met a peer of the later generation. `recover` took nothing from it,
- **Cause.** A log gave all or nothing, by whether the chosen history had its last entry.
- **Fix.** With [pooling](../pooling.md), a log gives all that it knows to be committed, and its tail is judged claim by claim.
- **Cost.** One look-up for each key of a tail.
- **Tests.** `an_older_log_that_has_met_a_later_generation_gives_its_spends_whatever_its_last_entry`.
