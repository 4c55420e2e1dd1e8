# Bringing a stopped bank back

## The problem

Once the bank stops in doubt ([old-disks.md](old-disks.md)), something must start it again. `vouch` asked the operator for a fact
that no operator can know, and was wrong even when told the truth. With two empty disks there was nothing to vouch for, and the bank
was dead although its stores held every spend.

## A generation is a Paxos decision

The model has one recovery that runs to its end. Real ones are interrupted, run twice, and race. So a generation is a ballot: a number
and a nonce. Fencing a majority of sequencers is the promise, writing the first entry is the acceptance, and a later recovery starts
from the highest generation that it finds. Nothing of a generation is served until a leader has committed in it, so no store acts on a
recovery that may yet be overruled.

The first look sets no fence. An operator who is told of a loss and declines it must not have made things worse: if the missing
zone then returns, the bank starts by itself.

The order to enter names the incarnation that was inspected. Otherwise a late copy of it could admit a sequencer that had
voted in the new generation and then lost its disk.

## The new generation goes on from the old log, if it can

The design always begins a new log, and has every store that is behind refill. The commonest recovery is a zone down and a second
reboot. There nothing is missing from the log, and the returning zone would copy terabytes in order to catch up on minutes.

| Option | For | Against |
|---|---|---|
| Always a new log | One path | Every store that is behind refills, even by one tick. |
| A new log after a jump in positions | Old positions are all lower, so signers need no check | Raft needs its positions in a row, so it rules out the next option. |
| **Append to the best log, and begin a new one only if no log will do** | Usually nobody refills | Two paths, and signers must check generations. |

In the second path, a store whose totals equal the fullest replica's stays complete even if it is behind, because no record lies between.

## Fencing stores with incarnations

We planned a second kind of fence for stores and signers, and then saw that none is needed. Fenced sequencers commit nothing new, and
the only others are the silent ones. The recovery makes up a higher incarnation for each of those, and everybody shuts them out by the
usual rule. When one returns, it finds itself superseded and rejoins.

## The loss

A range that is behind the books lacks at most what was spent in between, so that is the bound. The design lets each keyset be
overdrawn by the accepted amount. We cap the sum over all keysets, since that is what "the bank will bear" means, and a lost spend
overdraws only the keyset of its outputs.

## Payout numbers

Lost melts may have had numbers that the core system has seen. If they were used again, it would skip the new payouts in silence.

| Option | Why not |
|---|---|
| Insist on the core system's last number | A script cannot answer, and the bank stays down while someone looks it up. |
| Take it from the next query of the feed | A second reader, or an operator's listing, gives a lower one. |
| Hold melts until the number is known | The same, and customers wait. |

So the number is an option, and without it the feed jumps. A gap is visible and harmless, where a repeat is neither.

## Measured

Three machines of 8 cores held a bank that 0.1.0 had filled to 106 million records a store and that was then killed. After the upgrade
`status` was green in 3.4 s. Under 5,000 wallet-shaped payments a second we emptied two sequencers' disks twice, and all three once.
`recover` took 1.50, 1.49 and 1.50 s and lost nothing. Of the 748,895 payments none broke a promise, and the audit passed. We had
expected the size of the stores to matter. It does not, since only the ledger moves.

## What the first version got wrong

The rules came from a checked model, and we took that to mean that the code would be nearly right. Reading it cold and playing disasters
in the simulator found these, all outside the model:

| Fault | Effect | Now |
|---|---|---|
| Every replica of a range was rolled back past the trimmed log | Each gave up its records to refill from the others, so the bank was dead for good. | A store gives up nothing until a peer holds what it needs. |
| Stores were restored to before a move of slots | The old owner dropped the only copy. | It keeps them until a new owner holds them. |
| A run that had accepted a loss was interrupted | The next run said "nothing is lost". | The verdict survives, and the loss is granted once. |
| Every disk was empty, or an older generation had forked | "Nothing is lost", because nobody knew better. | Both are unknown losses. |
| A resumed image of a leader wrote one term twice | A term and its nonce no longer named one history. | The evidence of the fork is kept. |
| A dry run saved the operator's mark | It changed the folder that it promised to leave alone. | It writes nothing. |

Three of the six were false verdicts, not stopped banks. The model asks only whether a coin is honoured twice, and says nothing of what
the operator is told.

## A range that nobody holds

The first version refused when no store held some range completely, as when all three replicas are emptied. That left a stopped bank
with no command to start it. The simulator got there by itself in 3 of 32,000 seeds, and we first kept it from doing so.

Now the replica with the most records takes those slots as they are, and the others refill from it. A store that skipped ahead just
before its peers were lost still has nearly every record, so starting the range empty would throw away far more. Nothing says which
records it lacks, so the bound is all that was ever spent. While any store is silent it still refuses, since that one may be whole.
