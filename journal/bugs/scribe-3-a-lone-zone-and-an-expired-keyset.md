# scribe-3: a lone zone will not say "spent" if the query names an expired keyset

**Found by** the tester who kept a record of requests, a model, on real processes of 0.7.0.

**How it showed.** The query got a 503, where the same one without `keyset` got `SPENT`.

**Cause.** Each coin is looked up in its keyset and among its redemptions. A spent coin is in only one, and the other's absence waits for the leader.

**Fix.** A record in either place answers both look-ups.

**Test.** `spent_needs_no_leader_in_an_expired_keyset`, which failed before.
