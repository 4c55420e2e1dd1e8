# gate-1: a `resume-mints` that waits for a leader ends the hold of a later loss

**Found by** a tester of the hold on mints (a model).

**How it showed.** `resume-mints` was started on a bank that waited for `recover`. The operator then accepted a loss. The waiting command ended that loss's hold at once, and a cancelled deposit was minted.

**Cause.** It came with the fix of [ledger-1](ledger-1-a-cancellation-without-a-note.md). The command took its hold from the first leader that it saw, and a stopped bank's first leader is that of the next recovery.

**Fix.** It notes the holds that any sequencer shows, until a majority has answered or 10 s have passed, and refuses to end any other.

**Also weighed.** The first answer alone may be from a sequencer that lags, which would refuse a command that follows `recover` at once. Comparing generations' numbers fails if a restore takes the higher one.

**Cost.** If the sequencers are down at its start, or have just restarted and not yet applied the recovery, it can refuse an old hold, and must be run again.

**Limit.** A whole recovery that ends within those 10 s, before a majority has answered the command, looks like an earlier one.

**Test.** The command now ends only the hold that it is meant for. `it_ends_only_the_hold_that_it_was_meant_for_however_long_it_hears_nobody`.
