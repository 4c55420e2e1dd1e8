# trail-19, trail-20, kc-5, kc-6: without `--order`, a repeat can report a sale twice or never, or pay twice

**Found by** the project's own reading, and shown by a tester of old leads (a model). One case is fixed, and the others are **open**.

| Case | Showed | Now |
|---|---|---|
| `receive` loses its reply, and a backup goes on | 4, then 5 | Fixed |
| `receive` is killed as it exits | No status, then 5 | Open |
| A snapshot from during `receive` is put back | 0 twice | Open |
| `send`, `withdraw` or `issue` is killed as it exits | The repeat makes a second | Open |

**The backup.** It knows that it is a copy, and cannot know whether its original reported the token. It said 5, "do not ship again". It now says
`untraced`, with status 1, each time. A copy whose original did report says that too, which is the cost.
Test: `a_backup_does_not_say_that_a_token_was_reported_if_it_cannot_know`.

**No fix exists for the others.** A run that is killed after its last write leaves the same folder and bank as one that exits with 0. The next
command has the same arguments in both cases, and must do opposite things. [A snapshot](snapshot-1-a-snapshot-reports-a-sale-again.md) is likewise the same as a power cut. Only the caller can tell them apart, by an id.

**Weighed.** Demanding `--order`, or refusing a `send` while an equal token is out, turns the wrong answer into a refusal. Each breaks programs that
follow the manual of 0.5.0 and meet no fault, such as `tallow issue 100 | tallow wallet receive`, or two gifts of one amount.

**Marked tests.** `a_token_without_an_id_gives_0_though_its_first_run_is_killed_as_it_exits`,
`a_payment_without_an_id_is_made_once_though_its_first_run_is_killed_as_it_exits`.
