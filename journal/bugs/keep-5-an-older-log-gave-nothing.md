# keep-5: an older log gave nothing once it had met a later generation

- **Found by** a tester of the operator's tools (a model), on real processes.
- **How it showed.** Every store was lost after an earlier recovery. One sequencer ran on a backup from before that, with 20 spends that no other disk had. They all cleared again, under the stated loss.
- **Cause.** That sequencer heard a peer and entered the later generation. Until it reaches that generation's first entry it names no commit, and a log without one was no donor.
- **Fix.** Such a log gives all up to its last entry, if the chosen history descends from that and the chosen log does not reach back as far.
- **Cost.** None in ordinary use.
- **Test.** `an_older_log_that_has_met_a_later_generation_gives_its_spends_whatever_its_last_entry`.
