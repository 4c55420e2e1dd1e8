# theft-2: a revocation did not protect refunds

**Symptom.** The quote that mints a rejected payout was a keyed hash of the melt's quote, under a secret that never changes. A thief of that secret
who read the payout feed, the log, a store, the archive or a gateway's traffic could mint the refund first, even for a melt after `tallow revoke`.

**Why it was hard.** Five callers must agree on one refund for ever, and all that they share is the melt's quote.

| Caller | Has, beside the quote | If it derived another refund |
|---|---|---|
| The melt and its retries | The inputs | A retry's answer would differ. |
| A rejection | The filed payout, which names no epoch. With `again`, perhaps nothing. | It would pay a quote that nobody holds, or pay twice. |
| The payout feed | The filed payout | It would offer a rejected payout. |
| A melt quote's state | Records in `BOOKS`, which has no seed | It would hide a rejection. |
| `/v1/melt/refund` | The same | A restored wallet would get a quote that is never paid. |

These rules were weighed against the code.

| Derive it from | Why not |
|---|---|
| The active seed, or every seed | The answer changes at a rotation. |
| The seed of an input's epoch | Only the melt has the inputs. A melt of recouped coins has only stolen seeds. |
| A seed that the melt records | A loss can take that record and leave the inputs', so that a retry differs. Two histories can melt one quote under two seeds and each reject it, and pooling would keep both refunds. |
| The seed that was active at the payout's time | Log time can go back, forks differ, and a retry knows no payout's number. |
| The same secret, plus a password in the refund's quote that the mint checks | The deposit's keys stay, so it is paid once. But only a new record could tell such a melt from one of 0.4.0. Its loss would drop the protection, and pooling must keep the password of each history's melt. |
| A seed that the melt's quote names | It needs no record, so it survives losses and pooling, and older quotes keep today's rule. But our wallet makes its own quotes, which every copy must derive alike, or an order is paid twice. It would have to choose a seed, and search them all after a restore. |

All six have the bank know the refund's secret. Our wallet has no need of that, and it was the only obstacle to the last rule.

**Fix.** Which deposit a refund is, and who may mint it, are now two things. The deposit's request is a public hash of the melt's quote, so the rejection,
the feed and the quote's state need no secret, and every history agrees. The refund's quote adds a password, and the melt quote's nonce says where that comes from.

| The nonce's 16 bytes | Made by | The password | A thief of the keys has it |
|---|---|---|---|
| A marker of 4, and 12 of a hash of amount, destination and password | Our wallet and the teller | The owner's | Never |
| A marker of 4, 4 of the active seed's fingerprint, and 8 unique | The bank, for stock wallets | From that seed | If the quote is older than the next seed |
| Anything else | Earlier releases, or a wallet by itself | None: the whole quote comes from the lasting secret, as in 0.5.0 | Always |

A wrong password reads as a quote that is never paid. A signer that lacks the named seed gives a 503, before the melt commits. No stored format changes.

**A wrong first version.** It gave the third kind a password too, changed the text of every refund's quote, and deleted `/v1/melt/refund`. Wallets of 0.5.0 then held quotes that
no longer parsed. Worse, a payout that 0.5.0 had rejected had another deposit, so it returned to the feed and could be refunded again. `a_melt_of_release_0_5_0_keeps_its_refund_and_its_rejection` guards that.

**What remains.** A stock wallet keeps nothing of a melt but its answer, which the thief of that seed can compute. So its refunds from before the new seed go to whoever is first, like its unminted deposits.
Refusing the passwords of revoked seeds would take them from their owners too, and giving new ones would change a retry's answer. [kb-3](kb-3-a-stolen-seed-mints-a-refund.md) later ended this at `revoke`.

**A sibling that is fixed.** The nonces of deposits' quotes came from the same secret. They now cover every seed.

**Tests.** `task/tests/refunds.rs` in the signer. `a_thief_of_revoked_keys_cannot_work_out_a_refund` now gets its quote from the bank, where it had made one up, and its thief tries to mint.
The simulator's crowd melts all three kinds of quote.
