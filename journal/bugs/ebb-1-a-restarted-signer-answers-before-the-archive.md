# ebb-1, novice-3: a redemption and an issue were answered before the archive had them

**Found by** two testers (models), one of suspected losses and one who followed the manual.

**How it showed.** With the bucket down, a signer that had just restarted printed a redemption's token at once. After a restore the coin read unspent, and was redeemed again. Both tokens cleared, in 3 runs of 3.
`tallow issue` never waited at all, so a restore could leave coins that the books had not issued.

**Cause.** A signer held an answer only if a flag said that the bank has an archive. Only a read index set that flag, and a spend passes none. An issue is a swap of the treasury's notes, and swaps were not on the list.

**Fix.** The flag is gone. A signer asks the leader before every such answer, and a leader without an archive says yes at once. A swap that spends a note is on the list.

| Option | Verdict |
|---|---|
| Begin with the flag set | It would still be stale when a running bank gains its first archive. |
| Send the flag with the view | A commit can overtake the view that names the archive. |
| Ask every time | In a bank without an archive, the simulator's trials of a lost leader then missed their bounds in 4 seeds of 24. Their payments spend notes. |
| **Ask, unless the verdict that committed the spend says that there is no archive** | Chosen. That word is as new as the commit. |

**Cost.** One more round trip to the leader for each call of the core system and each issue, and the archive's delay for an issue. A zone without a leader gives the retry of an issue or a redemption a 503, even in a bank without an archive.

**Tests.** `a_signer_that_has_just_started_holds_the_answer_to_a_redemption` and `an_issue_waits_for_the_archive`. The simulator looked only at answers of the type `Treasury`, and both of these are `Swapped`. It now checks them, and has the mutant `IssueWaits`.

## `recover` advised accepting 0

After a restore that had lost 64 swaps, `recover` said "there may be none", and printed `--accept-loss 0`. No node knew of a missing spend, but every disk was empty, so none could.
If the archive is the furthest copy and payments did not wait for it, the report now says when it ends, and advises its `at_risk`. The test is `a_restore_is_advised_to_accept_what_was_at_risk`.
