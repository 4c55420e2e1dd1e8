# issue-2: a copy of `treasury/` with a new key issued an order again

**Found by** a tester of the commands (a model), on real processes. No release has it.

**How it showed.** `treasury/` was copied before its first order. The original issued an order, and the treasury key was replaced. Given the new key, the copy issued that order again.

**Cause.** Anybody could give a swap any name, so the first fix of [shop-11](shop-11-an-issue-fails-after-it-is-forgotten.md) keyed the name with a secret, lest a stranger block an order. The secret was taken from the treasury key at the first order,
and kept in a file. A copy without that file took it from another key.

**Fix.** The secret is gone. The name is a hash of the id behind a fixed prefix, and the bank refuses that prefix to any swap without a note. Making the file at `init` would have left out every bank that exists, and any folder that is made anew.

**Cost.** One check in the signer. Whoever guesses an order's id can learn from `/v1/sales` that it has been issued.

**Tests.** `an_order_keeps_its_token_and_its_amount_in_a_folder_that_has_gone_back`, `only_the_treasury_can_use_the_name_of_an_order`.
