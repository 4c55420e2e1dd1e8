# satchel-6: a withdrawal that the server took back by itself had no event

**Found by** a tester of the fixes to the wallet (a model).

**How it showed.** Every melt was lost for half the coins' life. The withdrawal became `returned`, and the feed had only the sale.

**Cause.** The fix of kiosk-1 records such a withdrawal as a refresh, which the feed leaves out if it has no fee.

**Fix.** The feed shows a refresh that has a withdrawal's id as `withdrawal_cancelled`. It is not `withdrawal_returned`, which readers count as income.

**Cost.** A new kind of event. Nothing stored changes.

**Test.** `a_withdrawal_that_the_server_takes_back_is_in_the_feed`.
