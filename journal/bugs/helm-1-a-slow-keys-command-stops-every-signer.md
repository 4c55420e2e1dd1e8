# helm-1 and steward-7: a slow `[keys]` command stops every signer at once

**Found by** a tester of healing and spares, a model, on real processes of 0.7.0.

**How it showed.** With a command that takes 8 s, `rotate seed` restarted all three signers together. Payments waited up to 9 s, and got 503. At an upgrade's switch, a command of 6 s held a payment for 6.4 s (steward-7).

**Cause.** `until_source_has_more` fetches the keys and throws them away. The signer then executes itself again, and runs the command once more before it serves. All signers poll one source, and all switch together.

**Fix.** A signer passes its keys on when it executes itself or a new program, in a file in memory that has no name. It uses the descriptor by which a gateway passes on its port. If the file cannot be read, it asks the source as before.

**Cost.** The kernel holds one more copy of the keys for each signer. An upgrade *from* 0.7.0 still waits for the command, since that release passes nothing on.

**Tests.** `a_signer_fetches_a_new_seed_only_while_it_still_serves` and `a_signer_hands_its_keys_to_the_new_program`. Both count the fetches.
