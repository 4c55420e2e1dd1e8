# latch-1: the wallet adds its own signature out of key order

**Found by** a tester of the lock checks (a model).

**How it showed.** A token of 274 coins locked 3 of 5 carries two sorted signatures, and the wallet's key comes first in the lock. `receive` put its own last, and called the token unusable. It took 273 of the same coins.

**Cause.** It came with the order that was asked for in the fix of [api-9](api-9-locks-refuse-good-witnesses.md). Before that fix the token was refused in any order. Nothing was spent or lost.

**Fix.** The wallet merges its signatures with the carried ones, in one pass over the keys. `lock::sign` had the same kind of fault, for a key that is on both paths, and now sorts by the path that its keys can take.

**Weighed.** The limit made this bug and latch-2, and to remove it would delete the rule on order and close api-9. But one request could then cost a signer 98,000 checks, seven times today's worst, and be sent again for nothing.
A stranger's token would cost a wallet as much. A refusal that loses nothing, and says what to do, is the smaller harm.

**Cost.** Up to two checks for each key of a coin that carries a witness.

**Tests.** `the_wallet_puts_its_signature_among_the_carried_ones_in_key_order`, which failed first, and `a_large_refund_is_signed_in_the_order_of_the_refund_keys`.
