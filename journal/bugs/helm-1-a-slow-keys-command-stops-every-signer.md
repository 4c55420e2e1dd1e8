# helm-1 and steward-7: a slow `[keys]` command stops every signer at once

**Found by** a tester of healing and spares, a model, on real processes of 0.7.0. **It is open,** and no fix has been tried.

**How it showed.** With a command that takes 8 s, `rotate seed` restarted all three signers together. Payments waited up to 9 s, and got 503. At an upgrade's switch, a command of 6 s held a payment for 6.4 s (steward-7).

**Cause.** `until_source_has_more` fetches the keys and throws them away. The signer then executes itself again, and runs the command once more before it serves. All signers poll one source, and all switch together.

**A likely fix.** Hand the fetched keys to the next process, as gateways hand over their ports.

**Test.** `a_signer_takes_a_new_seed_from_its_command_without_a_restart` is expected to fail. It counts the fetches. The upgrade's wait has no test of its own.
