# latch-1: the wallet adds its own signature out of key order

**Found by** a tester of the lock checks (a model).

**How it showed.** A token of 274 coins locked 3 of 5 carries two sorted signatures, and the wallet's key comes first in the lock. `receive` put its own last, and called the token unusable. It took 273 of the same coins.

**Cause.** It came with the order that was asked for in the fix of [api-9](api-9-locks-refuse-good-witnesses.md). Before that fix the token was refused in any order. Nothing was spent or lost.

**Fix.** The wallet merges its signatures with the carried ones, in one pass over the keys. `lock::sign` had the same kind of fault, for a key that is on both paths, and now sorts by the path that its keys can take.

**Weighed.** The limit made this bug and latch-2, and to remove it would delete the rule on order and close api-9. But one request could then cost a signer 98,000 checks, seven times today's worst, and be sent again for nothing.
A stranger's token would cost a wallet as much. A refusal that loses nothing, and says what to do, is the smaller harm.

**Cost.** Up to two checks for each key of a coin that carries a witness.

**Later.** That fix was [wrong for some refunds](hasp-1-the-order-of-signatures-again.md), and went with the limit.

**Tests.** `the_wallet_adds_its_signature_to_the_carried_ones_of_a_large_token`, which failed first, and `a_large_refund_opens_though_its_keys_are_payees_in_another_order`.
