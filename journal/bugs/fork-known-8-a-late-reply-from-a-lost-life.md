# fork-known-8: a late reply from a sequencer's unknown life is believed

**Found by** the project's own work, which listed it as a limit. A tester (a model) then showed it on real processes.

**How it shows.** A sequencer rebooted twice after a backup, and a proxy held one of its replies to a signer until the bank had been restored. The
signer believed it, and the bank stopped. Here that is what exposed the restore.

**Cause.** Incarnations are ordered by a count that comes from the disk, so the lost life's is above the restored one's, and `Incarnations::admit`
takes it.

**It is a limit,** which [the manual](../../docs/promises.md#what-cannot-be-detected) states, and it is hard to reach. A restored bank is now [held](../vouching.md), so the steps need a wrong `--disks-are-current` too.

No order of incarnations can mend it. The restored disk does not know how many lives were lost, so it cannot choose a count above them. Wall clocks
could, but a clock that was once ahead would then shut its sequencer out for good. And the reply is true: that commit was made and is lost, so stopping is
what any other witness would bring about. To ignore it would hide a double spend.

**Test.** `a_late_answer_from_before_a_restore_counts_only_if_its_life_outranks_the_restored_one`, in `crates/roles/sequencer/tests/group/old_disks.rs`.
It takes both lives from scripted sequencers, and applies the signer's rule to them. Its first draft showed nothing, because replies that were still
on the wire told the restored nodes of the lost life.
