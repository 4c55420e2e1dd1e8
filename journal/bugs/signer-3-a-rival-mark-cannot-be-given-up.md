# signer-3: no recovery gives up a rival history that only the treasury remembers

**Found by** a tester of the fixes to the signer and the treasury (a model).

**How it showed.** Every treasury command exited with 1, while `status` was green and `recover` found nothing to do.

**Cause.** The signer refuses such a mark, where 0.3.0 overwrote it in silence, but tells no sequencer of it. So the only way on was to delete the mark, with no loss stated.

**Fix.** `recover` reads `treasury/seen.json` if that is beside it, which was built for the rule that it hears everyone. It then states the loss and gives that
history up. We wrote the test as an expected failure, and found that this had just been mended. The refusal now says what to do.

**Cost.** None. `status` is still green meanwhile, and a core system that speaks HTTP must put its mark in that file. See [mark-1](mark-1-a-late-mark-is-passed.md).

**Test.** `a_rival_history_that_only_the_treasury_remembers_can_be_given_up`. The finder's script showed the failure before.
