# keynum-1: a restore from an old plan reads the archive that the bank had left

**Found by** a tester (a model), before any release had it.

**How it showed.** `key_number` was raised, the bank ran on, and it was restored with the earlier `bank.toml`. 75 of 103 spends were unspent again, and nothing said so.

**Cause.** An archive that is no longer written looks just like one whose region was lost at that moment.

**Fix.** Once every sequencer has left it, `apply` appends an object that says so, and a restore refuses such an archive. The mark is part of the last object, so it ends by itself if the bank comes back.
`admin/` keeps the old archive's key until then, which lets an interrupted `apply` finish.

**Limits.** If the old bucket cannot be written, or the folder's `admin/` never had that archive, it stays unmarked. `apply` warns of the first.

**Test.** `a_restore_from_an_old_plan_refuses_the_archive_that_the_bank_has_left`.
