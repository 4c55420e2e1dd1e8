# operator-9: a whole restore from fresh backups goes unnoticed

**Found by** the project's own work, which listed it as a limit. A tester (a model) then showed it on real processes.

**How it shows.** Every machine's data was backed up, 20 spends cleared, and the backups were put back. All 20 coins cleared again, `status` was green
and the audit passed.

**Cause.** No node remembers a later commit. The bank is held only if every machine has rebooted and the newest entry is over ten minutes old
(`Ledger::may_be_restored`).

**Fix.** The ten minutes, the clocks and the boot ids no longer count. Sequencers stay out of Raft until one of them
[vouches](../vouching.md) for the bank, or an operator answers. `recover` calls the loss unknown on the same terms.

**Cost.** Every power cut of all three sequencers' machines now needs `tallow recover --disks-are-current`. Backups from before the first start, and a
wrong answer, still pass.

**Test.** `a_bank_that_is_restored_whole_from_fresh_backups_honours_no_coin_twice`, in `crates/tallow/tests/operating/rollbacks.rs`, on real processes.
`any_loss_of_every_marker_holds_the_bank`, in `crates/roles/sequencer/tests/group/holds.rs`, adds containers and clocks that went back.
