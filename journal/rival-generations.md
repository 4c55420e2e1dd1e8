# Generations that know nothing of each other

## The problem

Release 0.2.0 numbered a generation "the highest in reach, plus one", and every node followed any higher number. Simulator seed 6758
showed what that assumes: that a recovery has heard of every earlier one. On real processes, we recovered twice, put an older backup
on two zones, recovered again while the third was off, and then started the third. Its generation was 2 and the running one was 1. The
bank followed it and dropped every spend since the recovery, with no command run and `status` green. The scenario `rival-generation`
plays this, and against 0.2.0 its checker finds `Once` broken 668 times.

## The options

| Option | Why not |
|---|---|
| Number generations by the operator's clock | A wrong clock gives the same loss. And the zone that loses drops its data without any command having said what it held. |
| Take a generation's ancestors from the log's outline | The outline holds 512 terms. It also cannot say that a recovery met and gave up a generation which it does not descend from. |
| Have the majority take a higher number when it meets a rival | That is a recovery which nobody ordered, and the race before it is the same loss. |
| List what each generation overrules, in its first entry and the ledger | It changes a hashed entry and every stored ledger. Signers and `admin/` have no ledger, and need the list as much. |
| **List it, and keep the list beside each node's marks** | Chosen. It costs 8 bytes for each recovery, in hellos and polls. |

A *lineage* is a generation and those that it overrules: its ancestors, and any whose commits its recovery met and stated. Two
generations of which neither lists the other are *rivals*. Numbers now only order what a recovery has met. A lineage holds 128, and a
node from before those counts as a rival, which errs towards keeping data. Files of 0.2.0 have none, so theirs is read off the outline.
Taking them to overrule every lower number would have kept the fault for any bank that had been recovered before the upgrade.

## What rivals do

They ignore each other. Three things that we had not expected had to be ignored too.

- **Incarnations.** The silent zone knows higher incarnations of the restored sequencers than they do. On hearing of those, both stand
  aside, and then wait for a report that the rival never gives. A sequencer that hears no peer also serves no node of an earlier
  generation, or an empty store or signer would carry those incarnations across, or join the wrong side.
- **Views.** Gateways kept the catalogue with the highest generation. They now take another generation's only from a signer that hears a
  leader, and never one that theirs overrules.
- **A store's mark.** A signer used to move to any higher generation that a read showed it. Only a sequencer's lineage moves it now.

We first meant to treat a rival sequencer as an empty disk, so that the other two could reboot beside it. But the same picture arises
when those two are the ones on old disks. They would then serve, and give up the newer history without a command. So a sequencer with
no marker does not join while it hears a rival. The price is that a reboot stops a bank whose alarm has been ignored.

`recover` goes on from the generation that most zones hold, names the nodes and the extent of any rival, and needs `--accept-loss`.

A recovery that was abandoned can leave one sequencer in a generation that the next never meets. Making that a rival would have cost a
second recovery after many races. Such a log holds only the generation's first entry, so it is judged by the generation before.

## A majority from before a recovery

The rule lets a generation displace its ancestors. That is right for a zone that was silent, and wrong if all three disks went back to
before the recovery and the bank ran on: one newer disk then made the other two drop their commits. The two cases look alike from one
node, but not from three. A recovery leaves at most one log behind. So a sequencer drops commits only once both peers are in the later
generation, and otherwise the bank stops. For the same reason `recover` no longer assumes that an earlier unknown loss covers commits that
two logs hold.

## Verdicts that were false

| Found by | `recover` said that nothing was lost, although | Now |
|---|---|---|
| Seed 63736 | Sequencers on old disks had given up on silent signers, and then counted as proof | No proof until each has been heard. The log's frames record who has not, so a restart changes nothing. |
| Seeds 309 and 413, with a cloned process | It committed a forked tail over the true entries | A tail that a mark contradicts is not offered. |
| The same | An old mark was compared only while its hash was in memory | The entry is read from the disk. |
| Seed 28058 | Two sources of one range replayed to different positions | A range that is behind has one source. |
| Reasoning | Only signers had seen the spends, and they had restarted | Signers keep their marks in the same file as stores: up to 100 writes and 10 syncs a second, off the path of a payment. |
| Reasoning | Two logs were damaged beyond the best copy | The loss is unknown. |

Syncing a signer's mark before each reply would close the last tenth of a second, and add a sync to every payment. We did not.

The last row errs the other way in about one simulated run in several hundred, where the entry had in fact never been answered. Signers
that had run throughout could prove that, but only with one more field and one more rule.

## What the new disaster found

The simulator's `rival-generation` failed 10 of its first 100 seeds, and 45 of a later 1,500.

- **Both histories jumped to the same feed numbers.** After an unknown loss, payouts went on from 1,000,000,000. Restore the same backup
  again and they did so again, below the number that the core system had saved, so it never paid them. Nothing is left to count from, so
  here the clock is the only evidence there is: both feeds now jump to the operator's time in microseconds. A wrong clock gives the old
  behaviour, and `--last-payout` needs none.
- **"Unspent" for an archived keyset needed no leader.** A zone that was still cut off gave that answer for a coin that the recovered bank
  had just spent, since there the keyset was live again. It now takes a barrier like any other "unspent".
- **Rivals compared their records.** Recounts and audits named only a position, so a rival's store could make the serving ones doubt theirs.
- **Two old disks now sometimes serve without the third.** If the backups date from a time when it was demoted, they take themselves for
  all the voters. That is the price of demotion, and the [promises](../docs/promises.md#what-cannot-be-detected) state it.
- The judge did not know that one leap of log time can open an epoch and retire it, or that a lost history can have added a store. With a
  cloned process, it also held one side of a fork to the other's commits. It held a recovery to a rival that it had never met.

Drawing process images again found two more. A clone could take over a store's stream, and the store then applied entries of both forks,
so a span now names the hash that it follows. And after such a fork, `recover` could refill a range from the side that it had given up.

## A copy from the other fork

One run of `cloned-process` ended with a store that held a spend which the recovered history lacks. While the leader ran twice, a new
store followed one copy's log and filled its gaps from a peer that followed the other's. Both were in one generation at one position,
which was all that a fetch asked for. The recovery then chose that store as the source. It could as well have lacked its own fork's spends.

A chunk now names the entry at which it was read, and counts only once the store has applied an entry with that hash itself. The store
keeps its last 65,536 hashes for this (1 MiB), and asks for no chunk older than half of them. Having the peer check the fetcher's mark
would have needed the same list there, and proves nothing about the entries between that mark and the peer's snapshot.

## A payout that the reader has passed over

One run in 19,000 left a customer unpaid. A deposed leader had appended a melt as payout 6, while the true leader gave that number to
another, which the core system read. The true history was then lost, and the recovery committed the deposed leader's tail, as it
commits any tail that no mark contradicts. The core system passed over the second payout 6, and `recover` named the lost ones from 7.

We took that for a problem of tails, and cut the log at the first melt that nobody had seen committed. That was wrong twice.

- Cutting whenever the loss was unknown dropped melts that a silent leader had committed, in ten runs of 39,000 with no disaster at all.
  Cutting only on evidence of lost history left the first case open (seed 67766).
- Seed 18976 had no tail. Payout 8 was committed and unread. Backups were restored, the reader followed that history to a number near
  1.8 × 10^15, and a second recovery then chose the first history, in which 8 was still owed.

The whole kind is wider: after an unknown loss, the reader's number says nothing about any payout that is still owed. Only the core system's
own records do.

| Option | If the core system has the payout | If it does not |
|---|---|---|
| Keep its number, and nothing more | Right | A customer is never paid. |
| Give it a new number | A reader that goes by numbers pays twice. | Right |
| Cut the log there | The coins can be melted again. | Right, but only for a tail |
| Let no acknowledgement pass it until the reader proves that it saw it | Melts stop after 10,000, unless the reader is new | The same |
| **Keep its number, and list it for ever apart from the feed** | Right: the reader matches by quote. | Right |

The list is one field of the loss's record, at most 10,000 payouts and usually a few. It replaced the cut, which had a stage in `recover`, a
field in two messages and a kind of doubt. Its price is one more step for the core system after a loss, beside sending its deposits again. The
simulated one takes that step, and the judge still demands that every surviving melt is paid under exactly one number.

The first list held every doubtful payout, and so also those that the reader had yet to meet in the feed. Read before the feed, it had 201 of 363
paid twice on real processes. The simulated reader had always read it last. The list now takes the reader's number, and holds only what lies behind it.

Deposit numbers in an uncommitted tail can still be used twice. That costs no money, since a deposit is minted by its request and not by its number.
