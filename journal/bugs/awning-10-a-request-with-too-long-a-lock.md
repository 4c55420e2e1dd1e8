# awning-10: an order whose expires_at plus lock_seconds is over a week away has a request that tallow wallet refuses

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** `PUT` an order that expires in 8 days, with `lock_seconds` of 60. `tallow wallet pay` of its request exits with 1: "its lock lasts over a week".

**How bad.** Plain use; the OpenAPI file only says 'keep that near'. The invoice and the checkout work.

**Cause.** The server bounds only lock_seconds, and the payer the whole lock.

**Fix.** If a request has a mark key, its payee runs Tallow, and needs the lock only from when the token comes, for a week at most. So the payer locks its coins for a week
in place of refusing. Any other payee may insist on its very locktime, so such a request is still refused.

**Not chosen.** To refuse the order would break shops that use only its invoice or its checkout.

**Test.** `a_locked_order_that_expires_in_over_a_week_is_refused_or_can_be_paid`.
