# change-1: a melt's retry got a 503 once its blanks' keyset was archived

- **Found by** a tester on real processes (a model), before any release had change. The simulator met it too, as [seed 1007](../lost-seeds.md).
- **How it showed.** The inputs were of one keyset and the blanks of the one before. Once that was archived, the retry got 503 `archived`, though the inputs had not expired. The refund quote went with that answer.
- **Cause.** A retry read the amounts of its change from the outputs' records.
- **Fix.** The melt records which blank got which amount, in an epoch that is never archived, and a retry reads only that. It ends [change-2](change-2-a-spare-blank-took-the-change.md) too.
- **Weighed.** The inputs' own records live exactly long enough, but a status query shows their witnesses, and a note has none. An order that the spend id fixes would break NUT-08, which gives the amounts to the leading blanks.
- **Cost.** One more record, of about 60 bytes and kept for ever, for each melt with change. If an accepted loss takes it, the retry has no change, and the wallet must restore it.
- **Test.** `a_retry_gets_its_change_after_the_blanks_keyset_is_archived`.
