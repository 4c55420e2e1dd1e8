# pawl-1: a second restore brings back a feed key that 0.5.0 replaced

**Found by** a tester of recovery (a model), by reading. It is **open**. It is what the fix of [crank-4](crank-4-a-second-restore-brings-back-an-old-key.md) left.

**How it shows.** Take the steps of crank-4 with `rotate feed-key`. The first key is listed again. This was shown on mock nodes only.

**Cause.** `surviving` passes over an empty list. A view has no feed keys both if a recovery has voided them and if there never was one.
So the rule for treasury keys would also kill a bank's first feed key.

By reading, a treasury key can still come back in one case: the older backups have run under the new program, and both histories have recorded the same replaced feed key.

**A fix to try.** Have the view record which list a recovery has emptied. That changes the format.

**Test.** `a_second_restore_brings_back_no_feed_key_that_was_replaced_without_a_record`, marked as expected to fail.
