# operator-9: a whole restore from fresh backups goes unnoticed

**Found by** the project's own work, which listed it as a limit. A tester (a model) then showed it on real processes.

**How it shows.** Every machine's data was backed up, 20 spends cleared, and the backups were put back. All 20 coins cleared again, `status` was green
and the audit passed.

**Cause.** No node remembers a later commit. The bank is held only if every machine has rebooted and the newest entry is over ten minutes old
(`Ledger::may_be_restored`).

**It is open.** No fix has been tried.

**Test.** `a_bank_that_is_restored_whole_from_fresh_backups_honours_no_coin_twice`, in `crates/tallow/tests/operating/rollbacks.rs`, is marked as
expected to fail. It runs on real processes.
