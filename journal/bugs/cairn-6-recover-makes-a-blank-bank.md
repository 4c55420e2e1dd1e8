# cairn-6: the flag that `recover` suggested replaced the bank with a blank one

**Found by** a tester of restores (a model).

**How it showed.** Every disk was empty, and the bucket was down for a moment. `recover` advised `--without archive`. With that flag it began a bank from nothing, which took the archive over once the bucket was back. Twenty of twenty spent coins cleared again.

**Cause.** "Every disk is empty" was a doubt like any other, so `--accept-loss` accepted it.

**Fix.** `recover` refuses, before any fence, if no copy has an entry. The message for an archive that cannot be read now advises waiting first.

**Cost.** A bank that has lost every disk, every backup and its archive cannot be started again under its old keys.

**What is left.** With restored disks, `--without archive` gives up the archive's later spends, as it says. The bank then begins a new chain there, and no later recovery reads the old one.

**Test.** `a_bank_whose_every_disk_is_empty_is_not_recovered_as_a_blank_one`.
