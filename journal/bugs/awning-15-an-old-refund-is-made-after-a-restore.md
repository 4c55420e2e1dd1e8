# awning-15: a refund that 0.5.0 called off is made after a restore

**Found by** a tester of the merchant's server (a model), in 2 of 75 runs under random faults. It is **open**.

**How it shows.** A server of 0.5.0 calls a refund `returned` before it has a token. The shop is upgraded, lost and restored, and puts that refund again. It is now made.

**Cause.** Not traced. Probably 0.5.0 ended the refund without using its name at the bank, so only the lost folder knew.

**Test.** None yet.
