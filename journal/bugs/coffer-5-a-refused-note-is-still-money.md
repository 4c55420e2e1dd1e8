# coffer-5, coffer-14, coffer-17, trail-20: one `tallow issue` made its money several times

**Found by** a tester of the bank's answers (a model).

**Symptom.** Behind a proxy that passed swaps on and answered 12002, one `issue 100` made 2,100 (coffer-5). Repeating an order from a copy of `treasury/` showed a proxy
good notes for eight times its amount (coffer-14). An order that had been tried with a mistyped amount refused its true one for good (coffer-17).

**Cause.** The command took a refusal to void its notes, and signed new ones. But a refusal is not signed, and a note covered neither the outputs nor the order's name.

**Fix.** A note's signature may cover the spend id and the swap's names, and the command signs only such notes. A run without `--order` gets a random name, which it keeps
until it has printed a token, even after a refusal. So all attempts of one intent exclude each other at the bank, and nobody else can use them. Both kinds of run now share one procedure.
An unfinished order no longer needs to bar another amount, since the bank clears only one.

| Rejected | Why |
|---|---|
| One set of notes, with new outputs for each attempt | A copy of `treasury/` in another keyset signs a second set, and a proxy can still take the first. |
| Searching with zeros for `note`, after `/v1/sales` | The first attempt needs real notes, and the gateway says when it is the first. |

**Cost.** Each issue uses a name for ever. The bank must be upgraded before the treasury's program.

**Still open: trail-20.** A run without `--order` that is killed between forgetting its swap and exiting has printed its token, and its repeat makes another. The folder is then exactly as after a run that
succeeded, so no later run can tell. Treating an uncollected token of that amount as unfinished would give two customers one token. Only an id tells a repeat from a new issue.

**Tests.** `an_issue_that_has_cleared_makes_no_more_money_whatever_a_proxy_says_of_it` and `the_notes_of_an_unfinished_order_serve_nobody_else_and_leave_its_amount_open`.
