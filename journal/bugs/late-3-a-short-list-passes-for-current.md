# late-3: after a restore, `wallet receive` calls a good token one from another bank

**Found by** a tester of the latest fixes (a model). It is what the fix of [tally-2](tally-2-keysets-wait-for-log-time-after-a-restore.md) leaves.

**How it shows.** A restore lost five epochs, of which neither `admin/` nor any node knew. A token of the last got status 1, and cleared after `confirm-time`.

**Cause.** The wallet goes by `/v1/keysets`, which does not say that it may be short, and so never meets the signer's 503.

**Fix.** A pong says whether `View::may_lack_epochs_at` holds, by the leader's present time or else the signer's own clock. The gateway then marks its list as not
current, which a wallet already takes to mean that an unlisted keyset may exist.

**Cost.** A byte in a pong. In a bank that has been recovered, the list is also not current for a moment as each epoch turns.

**Tests.** `a_recovered_bank_whose_time_is_epochs_behind_says_that_its_list_may_be_short`, and
`only_a_recovered_banks_signer_says_that_keysets_may_be_missing_while_log_time_is_epochs_behind`.
