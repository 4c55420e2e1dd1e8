# trail-19, trail-20, kc-5, kc-6: without `--order`, a repeat can report a sale twice or never, or pay twice

**Found by** the project's own reading, and shown by a tester of old leads (a model). Paying twice (trail-20, kc-6) is **fixed**.
Reporting a sale that has no id (trail-19, kc-5) has **no fix**, and loses no money.

| Case | Showed | Now |
|---|---|---|
| `send`, `withdraw` or `issue` is killed as it exits | The repeat makes a second | Fixed |
| `receive` loses its reply, and a backup goes on | 4, then 5 | Fixed |
| `receive` is killed as it exits | No status, then 5 | A limit |
| A snapshot from during `receive` is put back | 0 twice | A limit |

## Money leaves only under an id

Release 0.6.0 guessed. A payment without an id resumed an *unreported* one on the same terms. That shrank the window and could not close it: a
withdrawal of 300 that was killed as it exited, and repeated, made two payouts. The guess also bred bugs of its own (pocket-16, fob-3, shop-11, treasury-9).

Now the three commands demand `--order`, and the guess is deleted. `--order new` makes an id, and prints it on standard error first. If that fails, nothing starts.
A `dev` bank's `issue` takes `new` by default, since its money is worth nothing.

We first refused this fix, because it breaks scripts that meet no fault. That was the wrong weighing: those scripts stop at once with status 2 and a
message that names the new form, while the old behaviour paid twice in silence.

**Across the upgrade,** the retry of a payment that 0.6.0 left unreported must come under a new id, and would pay again. So the wallet refuses a new payment on those
terms until `settle` has said what became of the old one. `issue` likewise refuses that amount until `issue --uncollected` has finished the old one.

**Tests.** `money_leaves_only_under_an_id`, `a_payment_is_made_once_though_its_first_run_is_killed_as_it_exits`, `a_real_bank_issues_only_under_an_id`,
`a_payment_that_an_earlier_release_left_unreported_is_not_made_again_under_a_new_id`, `an_issue_that_an_earlier_release_left_unfinished_makes_its_money_once`.

## A backup

It knows that it is a copy, and cannot know whether its original reported the token. It said 5, "do not ship again". It now says
`untraced`, with status 1, each time. A copy whose original did report says that too, which is the cost.
Test: `a_backup_does_not_say_that_a_token_was_reported_if_it_cannot_know`.

## Proof that `receive` without an id cannot report exactly once

The aim is that the caller sees status 0 exactly once for a token. Take any implementation, and these two runs.

- **A.** `receive TOKEN` does all its work, and exits with 0. The shop ships. The customer shows the token again, so the shop runs `receive TOKEN`.
- **B.** The same run is killed after its last system call but `exit`. The shop sees no status and ships nothing. It runs `receive TOKEN` again.

The first run made the same writes and sent the same requests in both. So the second finds the same folder, the same bank and the same arguments. It must not
give 0 in A, or the shop ships twice. It must give 0 in B, or the shop never ships. No program does both. Moving the last write does not help, since B is defined
by whichever write is last. A process that outlives the command and notes its status has the same gap: the caller can die between reading the status and shipping.

[A snapshot](snapshot-1-a-snapshot-reports-a-sale-again.md) has a pair of its own. In C the power fails after the bank's commit, before the wallet's next write. In D the command
finishes, and the disk is put back to that instant. C needs 0 and D needs 5, from the same disk. A last message to the bank would tell them apart, and is then
just the last write of A and B.

Only the caller knows whether it has shipped. With `--order`, status 0 means "this order is paid" however often it is asked, and the caller ships once for each id.

| Weighed | Why not |
|---|---|
| Demand `--order` here too | No money is at stake: the coins are in the wallet in every case. A person who pastes a token should need no id. |
| Delete status 5, and give 0 for a repeat | A script that ships on 0 would then ship for each replay of one token, with no fault at all. |
| Give 0 only to the run that made the swap | A sale whose reply was lost, and which `balance` then finished, would never give 0. |

So the wallet still lists the tokens that it has not reported, and errs towards 5.

**Marked test.** `a_token_without_an_id_gives_0_though_its_first_run_is_killed_as_it_exits`.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Make the exit itself the record,** by a lock or a pipe that the kernel releases. A kill releases it too, and a watcher that notes the status can die before it has.
- **Say "unknown" for a repeat that may be either.** Runs A and B are the same to the repeat, so every repeat would say it. A script that ships on 0 would still never ship in B.

**Verdict:** it stands.
