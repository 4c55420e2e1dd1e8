# pool-7: a pooled keyset whose seed was lost stopped every signer

No release had it.

- **Found by** reading, after [pool-4](pool-4-a-rival-keyset-is-stranded.md).
- **How it showed.** A history ran `rotate seed`. Its vault and all its signers' disks were lost, but a store or its archive survived, and was pooled. `recover` then waited for ever for a signer that had every seed.
- **Cause.** A signer publishes no keyset until it has them all. That is right while a seed may only be late, since "unknown keyset" is a final refusal. Nothing could say that it was gone for good.
- **Fix.** `rotate seed --give-up SEED` says so in the log, once every signer has shown that it lacks the seed. Signers, `recover`, `status` and the check of the vault then pass over it. A signer that gets the seed later serves its keysets again.
- **Not chosen.** Taking a freeze for that word would have let a stale vault pass its check in any frozen bank. Archiving the keysets could not be undone.
- **Cost.** While the seed is missing, no keyset can be called unknown, so a coin of any unknown keyset gets a 503. The value of the lost keysets stays outstanding until they expire.
- **Not tested.** A lost history that also ran `revoke`. Its key for receipts is lost with the seed, so the operator must revoke again, and a wallet that met that key will not follow.
- **Tests.** `a_signer_serves_the_other_keysets_once_a_retired_ones_seed_is_given_up`, `a_pooled_seed_that_nobody_has_can_be_given_up_until_it_is_found`.
