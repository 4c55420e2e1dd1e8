# ledger-3: a round that reads a second page after a restore still loses a payout (open)

**Found by** a tester of the treasury's fixes (a model).

**How it showed.** A core system read Alice's payout as number 1. The bank was restored, and Bob's melt took that number and Carol's the next. The core system
acknowledged 1, read 2, acknowledged it, and only then showed its mark. After the recovery Bob's payout was in no list, and the numbers called lost left out 1.

**Cause.** The fix of [treasury-18](treasury-18-an-acknowledgement-outlives-its-history.md) keeps only the latest acknowledgement's payouts. It assumes a mark
between pages, as today's manual asks and the commands do. The manual of 0.3.0 asked for one only before and after each round.

**Not fixed.** An untried idea is to keep all that was acknowledged since the bank last passed a mark of the treasury. That needs marks in the log, a bound for
a core system that shows none, and a new kind of payout step ([ledger-2](ledger-2-an-old-entry-got-a-new-effect.md) says why).

**Test.** `a_round_that_reads_a_second_page_after_a_restore_loses_no_payout`, an expected failure.
