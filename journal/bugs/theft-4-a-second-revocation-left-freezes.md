# theft-4, coffer-6: a second revocation left keysets frozen

**Found by** two testers (models). Release 0.5.0 has it.

**How it showed.** After a theft the manual says to freeze every epoch, rotate the seed and revoke. The second time, the keysets of the first theft stayed frozen.
Their honest holders could not recoup until somebody ran `unfreeze`.

**Cause.** A keyset was thawed only at the moment when it became revoked.

**Fix.** A revocation thaws every keyset of an earlier seed. A recovery that merges revocations still keeps a later freeze.

**Test.** `a_second_revocation_ends_the_freezes_of_keysets_that_the_first_revoked`, in `crates/core/protocol/src/policy/revocation.rs`.
