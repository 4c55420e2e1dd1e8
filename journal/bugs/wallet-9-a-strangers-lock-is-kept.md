# wallet-9: a stranger's locked token is kept for good

**Found by** a tester of the wallet (a model).

**How it showed.** Coins that were locked to a stranger until the year 2200, handed in 30 times, left a state of 22 MB, and made every sale take 4 s.

**Cause.** A lock that would ever open counted as one that the wallet could open. The bank's answer, `locktime`, is not final, so the swap stayed.

**Fix.** `wallet/door.rs` lets in only a token that opens now, or the wallet's own, by its refund key, within a week. An earlier release's tokens meet
the same test at the first fresh reading of the time. It adds the bank's margin of ten minutes, so a swap that is dropped cannot have committed and is
not inside the bank. That was not enough: see [latch-4](latch-4-a-dropped-swap-clears-later.md).

At first an own token that opened later than a week was an error. Market seeds 28 and 90 failed: the bank's time had been put back by a year. It is
now "not known yet", and nothing is kept.

**Cost.** A token that opens to anybody a little later gets 1, and must be handed in again then.

**Test.** `a_token_that_the_bank_cannot_answer_for_is_not_kept`, `such_tokens_that_an_earlier_release_kept_are_dropped_and_others_are_not`.
