# tally-2: after a restore, a good coin is refused for good and an expired one clears

**Found by** a tester who checked a record against the promises (a model). Release 0.3.0 has it too.

**How it showed.** Every machine was restored from before an epoch's boundary, and the loss was accepted. A coin of a later keyset got a final 12001, and
the same bytes cleared 17 s later. A coin that had been refused as expired cleared. If `rotate seed` ran meanwhile, the first coin was dead for ever.

**Cause.** Log time resumes at the backup's, and opens the lost epochs again only as it catches up. A recovery took them from a later view only if one was
frozen or had a new seed. A new seed takes the next epoch's number, whoever had it.

**Fix.** A recovery now takes every epoch of a later view, and its stage up to "expired". That deletes the two conditions. But nobody may have such a view.
So while the clocks say that a recovered bank should have opened another epoch, a signer gives an unknown keyset a 503, and the leader refuses a new seed
until the time is confirmed. Both ask `View::may_lack_epochs_at`.

**Cost.** In a bank that was ever recovered, a made-up keyset gets a 503 for a second at each boundary, and from a signer whose clock is past the next
boundary. After a power cut across a boundary, such a bank needs `confirm-time` before `rotate seed`.

**What is left.** If nothing in reach saw a keyset expire, it can be spent until log time gets there. Its expiry is part of the history that was
given up, and to expire coins on the word of wall clocks alone would be worse.

**Tests.** `epochs_that_opened_or_expired_after_the_backup_do_not_wait_for_log_time`, `a_coin_of_a_keyset_that_lost_history_opened_is_not_refused` and
`a_recovered_bank_takes_no_new_seed_while_log_time_is_an_epoch_behind`.

The simulated operator at first took the refusal for a wrong answer, and then only repeated the command, which wrong clocks could leave refused for ever. It now confirms the time.
