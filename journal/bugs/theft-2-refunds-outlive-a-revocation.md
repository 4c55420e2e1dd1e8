# theft-2: a revocation does not protect refunds (open)

**Symptom.** The quote that mints a rejected payout is a keyed hash of the melt's quote, under a secret that never changes. A thief of that secret
who reads the payout feed, the log or a gateway's traffic can mint the refund first.

**Why it is open.** The melt's answer, its retries, the rejection and the feed must all derive the same quote for ever. So the melt must record which seed it used, and each of them must read that.

**A sibling that is fixed.** The nonces of deposits' quotes came from the same secret. They now cover every seed.

**Test.** `a_thief_of_revoked_keys_cannot_work_out_a_refund`
