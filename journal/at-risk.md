# `at_risk`

## The problem

The [archive](archive.md) lags the log. So a lost region took its last payments with it, and the archive could not tell a power cut from a restore of backups
that were made within the lag. Every power cut therefore waited for an operator.

## Choices

Only the chosen options were built.

| Question | Options | Choice |
|---|---|---|
| What waits? | Each verdict, barrier and feed, on every sequencer. The leader's commit position. | The position. Everything else already follows it, so no new path can forget to wait. |
| How, since raft-rs has no such limit? | Delay the followers' acknowledgements, which also stalls their windows. Undo the commit after each call, before a message shows it. | Undo it. The entries are committed in Raft's sense, so the archive still holds only what every later leader has. |
| What does 0 hold? | Entries that spend. Every entry. | Every entry. Log time and sales decide answers too. |
| Which leaders must write before they serve? | Those that the archive vouched for. All. | All, since a leader cannot know why its peers vouch. The price is that a change of leader while the bucket is down stops payments before N is used up. A leader can now [inherit](bugs/kb-39-a-dead-bucket-stops-a-new-leader.md) an object that it saw written. |
| Which archive releases a commit? | The one that the log names. The one in the leader's bundle, unless it is abandoned. | The bundle's. Otherwise a bucket that is gone could never be replaced, since that takes a commit. |
| And if only the leader cannot reach the bucket? | Wait. Hand over. | Hand over after 3 s, and now only [to a follower that can](leading-where-the-archive-works.md). |

## What the simulator found

These seeds ran with `--at-risk`, before the first version was merged.

- **109.** A chain's first object states no limit, which was taken for a lifted limit, so the entry that lifted it committed unarchived. Now only the archived entry itself lifts it.
- **177, and 3 of `resumed-process`.** A recovery commits a log's whole tail, and with it an unarchived lifting of the limit, while its closing object still stated that limit. A closing object now states none.
- **125.** Stores took up to a minute to notice a gap. They now look every 15 s.
- **317.** Verifying blamed a closing object that followed damage, once the damage was mended.
- **449** was the new check's own mistake: it missed an object that was rolled back before any message was sent.

## Cost

`bench/archive.py`, three runs of 3 s for each cell, built with `--profile fast`. The bank, the load and SeaweedFS shared one virtual machine with 32 cores and no AVX-512 IFMA. A relay added the round trip. Payments had one coin.

| `at_risk`, and the round trip | Median at 20,000 a second, ms | p99, ms | Cleared of 200,000 a second, in thousands |
|---|---|---|---|
| No archive | 16.3, 4.4, 6.8 | 59, 77, 19 | 137, 148, 127 |
| Unset, 20 ms | 5.8, 4.2, 6.7 | 586, 11, 115 | 133, 150, 129 |
| 1,000,000, 20 ms | 5.7, 4.4, 4.4 | 11, 9, 10 | 112, 145, 137 |
| 0, 2 ms | 62, 50, 51 | 106, 75, 84 | 76, 92, 89 |
| 0, 20 ms | 156, 161, 154 | 485, 475, 426 | Not measured: the runs were cut short |

Archiving changed the rate by -2.7%, +1.4% and +1.2%. The host was busy in the first and third runs, and p99 is too noisy to show that archiving costs nothing there.

An object takes three calls in a row: a look at the one before, the write, and that look again. One object is written at a time, so at 0 a payment waits for
three to six calls. That was [halved later](at-risk-zero.md).

On real processes, a payment cleared 1.2 to 1.4 s after all nodes were started without their markers. With `at_risk = 0`, a region that was destroyed under load lost none of 813 swaps.

## Not built

`recover` still calls the loss of a restore unknown, and only notes the bound. So even at 0 it needs `--accept-loss 0`, skips payout numbers and holds mints.
