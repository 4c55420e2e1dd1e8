# A bank that nothing vouches for does not clear

## The problem

A bank that is restored whole is, bit for bit, one that lost power when the backup was taken. [Release 0.3.0](restored-whole.md) guessed from the
clocks: it was held only if every machine had a new boot id and the newest entry was over ten minutes old. But rolling all machines back after a bad
upgrade takes less than that, and containers keep their host's boot id. Every coin spent since the backup then cleared again, with `status` green
([operator-9](bugs/operator-9-a-whole-restore-goes-unnoticed.md)). The guess also erred the other way, twice (log-2, log-6).

## The rule

A sequencer *vouches* if it has run without a break, or has kept its marker, from a time when the bank was clearing. One that lacks proof from its peers
joins Raft only if a sequencer that it hears now vouches, or if every log is still empty. It vouches itself once it has caught up. An operator's
`--disks-are-current` makes a waiting sequencer vouch. A voucher counts only if it is a voter in the newest membership that is reported, and its log reaches that
change ([vouch-3](bugs/vouch-3-a-stale-marker-vouches-for-backups.md)). That is one more obstacle in `rejoin::assess`, one bit in the report, and one value in the marker.

## Where the hold lives

| Option | Verdict |
|---|---|
| In the leader, as before, with a new bit that peers inherit | Rejected. A held leader commits its first entry and a tick each second. If the disks are old, that forks from a sequencer that is only paused and knows more (operator-10), and `recover` must then give up a history. A marker would also become trusted during the hold. |
| **Before Raft** | Chosen. Nothing is written, so a sequencer that knows more simply repairs the others. A marker is trusted only after joining, so none that began during a hold vouches, with no code to say so. |

The earlier design had turned this down because nobody would be there to take the answer, and each power cut would become a new generation. Neither
is so. Any waiting sequencer takes the answer, and its report lets the other two in.

It deleted `Ledger::may_be_restored`, `void_anchors`, `is_unanswered`, `refuse_while_held`, the clocks in a sequencer's status, and all that the leader
knew of holds: the special cases for claims, barriers, orders, signers and log time. The anchors stay, and measure only time.

## Details that mattered

- **The answer is not kept.** A sequencer takes it only while it is held. Otherwise one given today could pass a restore tomorrow. It also names the incarnation that was held, in case it comes late.
- **A marker vouches only for the disk that it names.** One whose disk has gone back shows that something was restored.
- **A recovery that is not finished vouches for nothing.** If it were abandoned, the next would drop the doubt, and with it the accepted loss.
- **`recover` must doubt too.** Backups are not taken at one instant, so after a whole restore the stores are often a little ahead of the logs. The bank
  stops with "history lost", and a `recover` that found every mark on some store would say that nothing is lost.
- **But stores that kept running are witnesses.** The manual says that three lost logs lose nothing if the stores kept running, and no sequencer can
  vouch then. So `recover` has no doubt if stores in two zones have heard a leader since they started. One zone would not do: it may have been cut off. Asking
  for all three failed the chaos scenario `upgrade-undone`, in which a zone is down. That was unsound, and [is undone](what-proves-nothing-lost.md).
- **Markers of 0.2.0 and 0.3.0.** They say only that the disk is current, and 0.3.0 wrote them during a hold too. It set no anchor then, so such a marker
  vouches if the log has an anchor of this boot. An upgrade with no reboot needs no operator, and does not end a hold.
- **A copied marker** is now all that a whole restore needs to pass, where the clocks used to catch it. So the memory folder
  [names itself](bugs/fork-known-3-a-copied-marker-vouches.md).

## What it costs

- After any power cut of all three sequencers' machines, payments wait for a person. Before, a cut of under ten minutes needed none.
- So does a restart of all three whose markers are not on tmpfs, or die with their containers, and an upgrade with a reboot of all three.
- A held bank has no leader. So it may not answer retries of the last spends before the cut, and an operator's change waits 30 s before it gives up.
- Nothing on a payment's path changed.

## What is left, and why no rule closes it

Each of these is, to every node in reach, the same as a case in which the bank must go on unaided.

| Case | Looks exactly like |
|---|---|
| Backups from before the first start | The first start |
| A sequencer that was stopped or cut off early and kept its marker, beside two that were restored to before it lost its vote, with every store and signer that knew | That sequencer, beside two that only rebooted (log-6) |
| [A zone that missed a recovery](bugs/operator-11-an-old-generation-clears-and-is-dropped.md), beside a backup from before it | A lost zone, and a reboot over a minute later |
| A machine that is resumed from an image of its memory | A machine that was paused |

## The simulator

Its judge keeps its own set of the machines that could vouch, from power losses and starts alone. Once that is empty, any commit, barrier or order before
an operator's answer fails the run. It used to check that only after its one long outage. Its operator may still say that the disks are current when
they are not, so the marks are tested behind a wrong answer. The excuse for a hold that slow clocks brought on is gone.
