# famine-5: a refund with heavy locks never committed while the bank was busy

**Found by** a tester (a model) of starved banks.

**How it showed.** A refund of 1,000 coins, each locked to 11 refund keys, got 503 `unavailable` after 55 s at every try, while large swaps kept the bank busy. The same locks with ordinary keys cleared in 22 s.

**Cause.** A claim rests on a read, and the leader sends it back if that read is older than its table of recent writes. Checking these locks took longer than that. An ordinary spend then reads again and claims at once.
A spend whose locktime had passed checked every signature again after each read, in case log time had gone back. So each of its reads was too old again.

**Fix.** The spend keeps the log time at which its locks were open. A lock that is open stays open, so it checks them again only if log time is now earlier than that. Its claim is still dated by the view.

**Tests.** `a_refund_that_is_sent_back_is_claimed_again_without_a_second_check`. `a_refund_is_dated_by_the_view_and_checked_again_after_log_time_goes_back` guards the other half.
