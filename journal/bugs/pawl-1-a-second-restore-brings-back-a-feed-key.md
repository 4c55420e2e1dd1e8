# pawl-1: a second restore brings back a feed key that 0.5.0 replaced

**Found by** a tester of recovery (a model), by reading. It is what the fix of [crank-4](crank-4-a-second-restore-brings-back-an-old-key.md) left.

**How it shows.** Take the steps of crank-4 with `rotate feed-key`. The first key is listed again. This was shown on mock nodes only.

**Cause.** `surviving` passes over an empty list. A view has no feed keys both if a recovery has voided them and if there never was one.
So the rule for treasury keys would also kill a bank's first feed key.

Both lists also shared one record of replaced keys. So a treasury key came back if both histories had recorded the same replaced feed key.

**Fix.** Each list has its own record, and one rule merges either. An empty list with a record was voided, and one without never had a key.

**Cost.** One more field in format 6.

**Tests.** `a_second_restore_brings_back_no_feed_key_that_was_replaced_without_a_record` and `a_replaced_feed_key_that_both_histories_recorded_revives_no_treasury_key`.
