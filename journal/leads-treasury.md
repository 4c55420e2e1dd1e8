# Leads about the treasury and the books

Each was read against the code. Only those that name a test or a bug were run.

| Lead | Outcome |
|---|---|
| The answer to a cancellation is signed for any expiry, with no credentials. | Reproduced and fixed: [books-1](bugs/books-1-an-answer-can-be-collected-in-advance.md). |
| A mark of a rival generation is ignored and overwritten. | Fixed with [signer-3](bugs/signer-3-a-rival-mark-cannot-be-given-up.md): it is refused by name and stays in its file. A mark of an earlier generation was [mark-1](bugs/mark-1-a-late-mark-is-passed.md). |
| A snapshot can pass 16 MiB. | Fixed with [store-3](bugs/store-3-too-many-keysets.md): only gateways have that limit. |
| The deposit feed's one slot outgrows a filter. | `Filter::bytes_for` stops at the largest size, and has a test. Past that a filter passes more absent keys, which costs reads and no answer. |
| The alarm `books` is lost when its sequencer restarts. | Reproduced and fixed: [alarm-1](bugs/alarm-1-a-restart-clears-the-books-alarm.md). |
| An acknowledgement that was refused as past the feed's end can come late and take unread payouts. | It needs a core system that acknowledges what this history never gave it. After a restore those payouts are [kept](bugs/ledger-3-a-second-page-drops-the-first.md). A copy can live for any time, so the commands now send none: [ack-1](bugs/ack-1-a-refused-acknowledgement-counts-later.md). |
| Under a wrong clock, restoring an older backup and then a newer one can give lower numbers. | They differ from those given before, and a reader that is past the feed's end is told to stop. `--last-payout` needs no clock. |
| An item of 0.2.0 that survives in a gap can be listed twice. | It needs a recovery by 0.2.0 from a fork. The manual already has readers match by `payment` after a loss. |
| A strict client may reject the new `signature` fields. | The changelog has the upgrade step. |
| `deposits --after` past the end exits with 1, and `payouts` with 3. | The manual promises 3 only for the payout feed, and either status stops the reader. |
| The copy of an expired token that nobody collected is never deleted. | It is the only record of that money, and the listing names it. |

## A repeated deposit under a replaced key

Over HTTP it gets 200, as it always has. The command gives 4, where 0.3.0 gave 0, and that stays. It may exit with 0 only once a saved mark covers the answer, and a replaced key gets no mark.
The old mark need not cover it: the first run may have died before it saved one, or the report may have gone over HTTP. A restore could then take a confirmed deposit unnoticed.

A mark inside the deposit's answer would not do either, since the command could not tell that it covers the old one. Status 4 says to mend the key and run it again, which is safe and gives 0.

## Two scripts that give no verdict

- **treasury-8** waits for `tallow issue` to stall after its token is printed, and calls it a failed set-up when the run ends. It ends because the mark now comes before the token, so that moment no longer exists.
  `an_issue_that_is_ended_while_it_waits_for_its_mark_makes_its_money_once` ends the run where it now waits.
- **treasury-known-edge-10** allows the command only the statuses 0 and 3. Given a refusal that the bank has not signed, it exits with 4, which is the fix.
