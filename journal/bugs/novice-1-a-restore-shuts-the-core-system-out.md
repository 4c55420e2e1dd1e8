# novice-1: after `rotate treasury`, a restore from a fresh vault shut the core system out

**Found by** a tester who followed the manual (a model).

**How it showed.** After the restore, every call of the core system got 20008, while `status` exited with 0.

**Cause.** A restore [trusts no treasury key that only the archive knows](kb-18-a-changed-backup-is-believed.md). Only `rotate seed` and `revoke` saved the bank's view in the vault.

**Fix.** `rotate treasury` saves it too, and asks for a new backup. If it ran without the vault, it says what a restore will need. `status` raises an alarm while no treasury key works, and the checklist says how to hand a new key to the core system.

**Test.** `a_restore_from_a_vault_that_has_rotated_the_treasury_key_keeps_that_key`.
