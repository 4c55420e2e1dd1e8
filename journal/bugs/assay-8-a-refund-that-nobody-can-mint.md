# assay-8: a refund that nobody can mint

**Found by** a tester of the fix of [coffer-2](coffer-2-a-retry-shows-the-refund.md) (a model).

**Symptom.** A melt of a hash lock, a joint lock or locks of two keys got no `payment_preimage`. Its rejection made a deposit that nobody could mint.

**Cause.** That fix gave the refund to the key that opened the locks. Where there was no such key, it withheld the refund and still took the coins.
It did the same for a quote that names no source of a password, as those of 0.5.0.

**Fix.** The signer refuses such a melt with 10001 before it claims anything, and tells the customer to swap first. The test is whether the answer would hold a refund, so no kind of lock
can be forgotten. A quote with its owner's password needs no key, and melts any lock. Retries are recognised earlier, so melts that have committed keep their answers.

| Rejected | Why |
|---|---|
| A bearer refund for a lock without keys | The payer gets it by a retry, which is coffer-2. |
| A refund to the sum of the keys that signed | No wallet can sign for it, and a hash lock has none. |

**A sibling, found by reading.** If two keys signed a lock that needs one, the first in the lock got the refund, and the payer chooses that order. Such a melt is refused too.

**Cost.** Those coins take a swap, and its fee, before a melt. The stock wallets swap locked coins when they receive them.

**Test.** `a_locked_melt_whose_refund_nobody_could_mint_is_refused` in the signer. The simulator's crowd requires a refund of every melt, unless a loss may have taken its key.
