# review-1: during `--newest-first`, the 503 for an old coin took 55 s

**Found by** a design review (by a model), by reading. A test then showed it.

**Cause.** A signer reported records that were not yet restored as `Unavailable`, which a gateway tries again until its client has waited 55 s. Each such request held memory in the payments' lane all that time.

**Fix.** The signer says `Unrestored`. The gateway tries two more signers at once, since another zone's store may have the records, and then gives the 503.

**Test.** `a_spend_of_records_that_are_not_yet_restored_gets_its_503_once_each_signer_has_said_so`.
