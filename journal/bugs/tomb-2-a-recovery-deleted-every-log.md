# tomb-2: a recovery deleted every log while one store had its records

**Found by** a tester of the stores (a model).

**How it showed.** Every store lost its disk, and the bank was recovered from a backup and the logs. The source then lost its disk before
a peer had refilled. The same command now lost 300 spends, though no sequencer's disk had failed.

**Cause.** A generation with sources begins by replacing each log with a snapshot, and the old segments were deleted at once. The rule
of two zones was only in the trimmer. A leader's snapshot, and cutting a log back, deleted them too.

**Fix.** `Log::replace` keeps the committed part as a *former log*, which each checkpoint lists. The trimmer deletes it once two zones have
saved every range past it. A recovery reads former logs wherever a source is not sure of their records, and follows them from a backup
to the present log when it works out the loss.

Two other designs were turned down unbuilt. Leaving the old segments as the start of the new log would let a store follow it through
a recovery and miss what was pooled, and cannot hold a fork. Making a former log a full donor would have its tail judged again, and let it
be chosen as the history.

**Cost.** The old log's disk until the refill ends, and a field in the log's checkpoint. What a recovery keeps of another history's
uncommitted tail is still on the source alone until then. Such a recovery has stated an unknown loss.

**Test.** `the_logs_that_a_recovery_replaced_are_kept_until_two_zones_have_their_records`.
