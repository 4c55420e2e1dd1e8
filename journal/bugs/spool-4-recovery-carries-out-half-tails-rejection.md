# spool-4: A recovery carries out half of a tail's rejection: the refund is minted, but is in no feed, and the books still owe the payout

**Found by** a tester of the fixes to recovery (a model).

**How it showed.** Only the leader wrote a rejection's claim before the power failed, and a recovery pooled it. After its expiry its retry got 403, though the refund could be minted. The deposit feed
lacked the refund, and the books still owed the payout.

**Cause.** Pooling keeps a rejection's money, and leaves its listing and its step in the books to a retry. But a retry was recognised only by the listing, so this one was judged as a new call.

**Fix.** A rejection whose money is on record has happened. Its retry completes it whatever its expiry, and whatever its key if the payout is on file under that number.

**Not chosen.** Dropping such a claim whole would lose a rejection that was answered, if only a tail held it.

**Test.** `a_rejection_whose_money_was_pooled_is_completed_even_once_it_has_expired`. The tester's script was not kept.
