# cairn-6, steward-3: the flag that `recover` suggested replaced the bank with a blank one

**Found by** a tester of restores (a model).

**How it showed.** Every disk was empty, and the bucket was down for a moment. `recover` advised `--without archive`. With that flag it began a bank from nothing, which took the archive over once the bucket was back. Twenty of twenty spent coins cleared again.
A second tester did the same on restored disks at `at_risk = 0`, where the flag could not even reopen the bank.

**Cause.** "Every disk is empty" was a doubt like any other, so `--accept-loss` accepted it.

**Fix.** `recover` refuses the flag, before any fence, if no copy has an entry, or if `at_risk` is an amount and the bucket does not answer. The message for an archive that cannot be read now advises waiting first.

The first version refused every blank recovery. But a trial bank without an archive has no other way on, and backups that turn up later are pooled into it. A real bank always has an archive.

**Cost.** A bank that has lost every disk, every backup and its archive cannot be started again under its old keys.

**What is left.** With restored disks and no limit, `--without archive` gives up the archive's later spends, as it says. The bank then begins a new chain there, and no later recovery reads the old one.

**Tests.** `a_bank_whose_every_disk_is_empty_is_not_recovered_as_a_blank_one` and `under_a_limit_an_archive_that_is_only_away_is_not_given_up`.
