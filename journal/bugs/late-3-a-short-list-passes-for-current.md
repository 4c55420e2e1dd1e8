# late-3: after a restore, `wallet receive` calls a good token one from another bank

**Found by** a tester of the latest fixes (a model). It is what the fix of [tally-2](tally-2-keysets-wait-for-log-time-after-a-restore.md) leaves. **Open.**

**How it shows.** A restore lost five epochs, of which neither `admin/` nor any node knew. A token of the last got status 1, and cleared after `confirm-time`.

**Cause.** The wallet goes by `/v1/keysets`, which does not say that it may be short, and so never meets the signer's 503.

**The fix to try.** A gateway could mark its list as not current while `View::may_lack_epochs_at` holds. It reads no wall clock, and the leader gives no present
time in the first minutes after a boot, so a pong would have to say so. It was not tried, for lack of time to test what else wallets hold back on an old list.

**Test.** `a_recovered_bank_whose_time_is_epochs_behind_says_that_its_list_may_be_short`, an expected failure.
