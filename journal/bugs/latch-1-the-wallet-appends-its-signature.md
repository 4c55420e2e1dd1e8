# latch-1: the wallet adds its own signature out of key order (open)

**Found by** a tester of the lock checks (a model).

**How it shows.** A token of 274 coins locked 3 of 5 carries two sorted signatures, and the wallet's key comes first in the lock. `receive` puts its own last, and calls the token unusable. It takes 273 of the same coins.

**Cause.** It is what remains of [api-9](api-9-locks-refuse-good-witnesses.md). Before that fix the token was refused in any order. Nothing is spent or lost.

**Not fixed.** To sort by trying every pair would let a stranger's token cost the wallet 100,000 checks. What is left to try is a merge: one pass over the keys, which takes the wallet's signature at its own key and otherwise tries the next carried one.

**Test.** `the_wallet_puts_its_signature_among_the_carried_ones_in_key_order`, which is expected to fail.
