# ledger-3: a round that reads a second page after a restore still loses a payout

**Found by** a tester of the treasury's fixes (a model).

**How it showed.** A core system read Alice's payout as number 1. The bank was restored, and Bob's melt took that number and Carol's the next. The core system
acknowledged 1, read 2, acknowledged it, and only then showed its mark. After the recovery Bob's payout was in no list, and the numbers called lost left out 1.

**Cause.** The fix of [treasury-18](treasury-18-an-acknowledgement-outlives-its-history.md) kept only the latest acknowledgement's payouts. It assumed a mark
between pages, as today's manual asks and the commands do. The manual of 0.3.0 asked for one only before and after each round.

**Fix.** The ledger no longer assumes the mark. An acknowledgement drops only the payouts that were acknowledged before the treasury last showed a mark of the leader's term. A restore
ends a term, so such a mark cannot pass in a round that crosses one. The leader keeps that number in memory and writes it into the acknowledgement's step, so
marks need no entry in the log. A new leader starts from zero, which only keeps more.

Two other ideas were worse. Keeping the last 10,000 always would make all of them doubtful after every restore. Dropping them at the mark itself would give exact numbers again,
but the mark may be another keeper's: a `tallow issue` would undo treasury-18's fix for an HTTP core system.

**Cost.** For a core system that never shows a mark, the ledger always holds its last 10,000 payouts, and they become doubtful after a restore. That bound is the one that it had before.

**What remains.** The bank cannot tell keepers apart, and its memory is bounded. A round that crosses a restore, and shows no mark between its pages, is not covered if it acknowledges over 10,000 more, or if another
keeper passes two marks between two of its acknowledgements.

**Tests.** `a_round_that_reads_a_second_page_after_a_restore_loses_no_payout`, which failed before,
`only_a_mark_of_the_present_term_settles_what_was_acknowledged_before_it` and `acknowledged_payouts_are_kept_until_they_are_settled_or_ten_thousand_have_followed`.
