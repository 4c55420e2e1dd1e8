# What proves that nothing is lost

## The problem

`recover` said "Nothing is lost" falsely five times: [fork-known-5](bugs/fork-known-5-a-reply-before-its-mark.md), [vouch-3](bugs/vouch-3-a-stale-marker-vouches-for-backups.md),
[roll-1](bugs/roll-1-hung-signers-pass-for-witnesses.md), [audit-1](bugs/audit-1-a-woken-leader-makes-false-witnesses.md) and [witness-1](bugs/witness-1-stores-that-hung-just-before-the-backups.md).
Each fix narrowed who counted as a witness, and each left a node that had kept running without being sent the spends.

## The rule

No commit is missing only if **all voters but one have logs that are known to be current, and one of those holds every mark that anyone has.** Anything else is an unknown loss.
A log is current if its process has run, or has kept its marker, since it last caught up. The operator's `--disks-are-current` makes a log current that shows no damage. It is `recover/proof.rs`.

**It is enough.** Every quorum has two voters, so each commit was synced by one of the current logs, which still holds it. That goes for a change of voters and a recovery too,
so those logs know who votes. By Raft's rule for elections, the furthest log then holds every commit.

**Nothing less is.** Let two voters not be known to be current. In one world they stopped where the best copy ends. In another they committed one more spend, a signer replied, and it was killed within
the 10 ms before it wrote its mark. The feed to the stores is not awaited, so no store got it. Once those two logs are emptied or put back, every node holds the same bytes in both worlds, and has
run for as long. So stores and signers can refute a proof, and never make one.

**What it rests on.** That a sequencer which calls itself current is so. It is not after a memory image, after a false word, or if the bank let two old logs back in on a third's word. Those are under
[what cannot be detected](../docs/promises.md#what-cannot-be-detected), and the bank then carries on with no `recover`.

## Turned down

| Idea | Why |
|---|---|
| Count a store once it has seen a commit from after its own start | Ends audit-1, and not witness-1. |
| Count a store that has never been silent for long | Any bound leaves a window, and a spend needs 2 ms. |
| Count all stores and signers together, if each has run throughout | Their marks do cover all that clients were told, but only if the list of them is the present one, which a backup cannot show. That was roll-1. It would also fail once any one of them restarted. |
| One sequencer that vouches, as for rejoining | The other two can commit without it. |
| Have a store sync each spend before the reply | Sound, and it adds a second round to every payment. |

It deleted `has_heard_leader`, `is_witnessed`, `has_kept_up`, `is_vouched_for` and the minute of lag that they allowed.

## What it costs

The five main promises are about crashes, pauses and cuts, and are untouched. Release 0.3.0's manual said that `recover` loses nothing after two or three empty logs if the stores kept running. It still keeps every record that it kept then.
But it no longer says so, and needs `--accept-loss 0`. That unknown loss has these effects, even if nothing was lost:

- Deposit numbers jump, and so do payout numbers without `--last-payout`. The payouts that were owed are doubtful, so the core system checks each by its quote.
- The operator is told to have recent cancellations and reports sent again, which does no harm.
- `status` and `audit` say for good that the bank may have had a loss.
- A node that turns up later with more is refilled, and does not stop the bank.
- No keyset is frozen, and with 0 no overdraft is allowed.

"At most N" is now said only while the logs are current. If they are lost too, N is given as one reason for the unknown loss.
[rescue-2](bugs/rescue-2-nodes-that-could-not-be-started.md) is wider: stores that kept running no longer show that a planned node was never added.

"Cannot tell" is not "lost", so `recover` says "there may be none" if no node knows of a missing spend.

## The simulator

Its judge used to count only the entries that a node in reach knew of. It now holds a verdict other than "unknown" to the last commit, whoever knows of it, unless the run has had one of the three
cases above. It used to excuse a doubt after two harmed logs, by the words of the reason. Now a doubt is fair only if, by the simulator's own record, two sequencers had lost power or data, or were superseded, and had not caught up.
The mutant `OnlyLogsProve` takes the rule out. At first no seed caught it, since somebody had always heard of the last commit. So a quarter of the seeds of `two-disks-lost` now hide the last commits from every other node.
