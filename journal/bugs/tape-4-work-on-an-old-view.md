# tape-4, tape-6, coffer-12: a signer decided by a view that was out of date

**Found by** two testers (models), one of the core and one of the bank's answers.

**Symptom.** A signer that had just restarted made melt quotes under a revoked seed, whose thief took the refund (tape-4). It also looked a sale up in the periods of the bank's first day, and
collected it twice (tape-6). For half a second after `pause`, the bank gave quotes, and `/v1/info` denied the pause (coffer-12).

**Cause.** A signer starts with the bank's first view, and hears of changes a little late. Only refusals waited for the leader.

**Fix.** A new quote and `/v1/info` wait for the leader's view. A new sale that began on a view that no leader had confirmed starts again. Refusing all work until then would have stopped the retries
that a zone answers while it is cut off.

**Cost.** A round trip to the leader for each quote and each `/v1/info`. A zone that is cut off gives no quotes, and its `/v1/info` comes late and may be old.

**Tests.** `a_quote_goes_by_the_leaders_seed_and_pauses` and `a_signer_that_has_only_the_banks_first_view_collects_no_sale_twice`.
