# theft-2: a revocation does not protect refunds (open)

**Symptom.** The quote that mints a rejected payout is a keyed hash of the melt's quote, under a secret that never changes. A thief of that secret
who reads the payout feed, the log, a store, the archive or a gateway's traffic can mint the refund first. Nothing can be minted until the payout is rejected.

**Why it is open.** Five callers must agree on one refund for ever, and all that they share is the melt's quote.

| Caller | Has, beside the quote | If it derived another refund |
|---|---|---|
| The melt and its retries | The inputs | A retry's answer would differ. |
| A rejection | The filed payout, which names no epoch. With `again`, perhaps nothing. | It would pay a quote that nobody holds, or pay twice. |
| The payout feed | The filed payout | It would offer a rejected payout. |
| A melt quote's state | Records in `BOOKS`, which has no seed | It would hide a rejection. |
| `/v1/melt/refund` | The same | A restored wallet would get a quote that is never paid. |

These rules were weighed against the code. None was built.

| Derive it from | Why not |
|---|---|
| The active seed, or every seed | The answer changes at a rotation. |
| The seed of an input's epoch | Only the melt has the inputs. A melt of recouped coins has only stolen seeds. |
| A seed that the melt records | A loss can take that record and leave the inputs', so that a retry differs. Two histories can melt one quote under two seeds and each reject it, and pooling would keep both refunds. |
| The seed that was active at the payout's time | Log time can go back, forks differ, and a retry knows no payout's number. |
| The same secret, plus a password in the refund's quote that the mint checks | The deposit's keys stay, so it is paid once. But only a new record could tell such a melt from one of 0.4.0. Its loss would drop the protection, and pooling must keep the password of each history's melt. |
| A seed that the melt's quote names | It needs no record, so it survives losses and pooling, and older quotes keep today's rule. But our wallet makes its own quotes, which every copy must derive alike, or an order is paid twice. It would have to choose a seed, and search them all after a restore. |

The last is the most promising. It changes the melt quote's format, and a signer that lacks the named seed must give no answer.
A fix needs tests of a melt of recouped coins, of a retry and a rejection after a loss, and of one quote melted in two histories.

**A sibling that is fixed.** The nonces of deposits' quotes came from the same secret. They now cover every seed.

**Test.** `a_thief_of_revoked_keys_cannot_work_out_a_refund`
