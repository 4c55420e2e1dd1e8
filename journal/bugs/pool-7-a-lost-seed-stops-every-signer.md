# pool-7: a pooled keyset whose seed is lost stops every signer

Open. No release has pooling.

- **Found by** reading, after [pool-4](pool-4-a-rival-keyset-is-stranded.md). It has not been tried on real processes.
- **How it shows.** A history runs `rotate seed`. Its vault and all its signers' disks are lost, but a store or its archive survives, and is pooled. `recover` then waits for ever for a signer that has every seed.
- **Cause.** A signer derives keysets in order, stops at the first whose seed it lacks, and publishes none until it has them all. That is right while the seed may only be late, since "unknown keyset" is a final refusal. Nothing can say that it is gone for good.
- **To try.** A command that gives a seed up in the log, and names the value of its keysets as `lost_keysets` does. Signers, `recover` and the check of the vault would then pass over it.
- **Test.** `a_signer_serves_the_other_keysets_when_a_retired_ones_seed_is_lost`.
