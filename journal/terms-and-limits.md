# Terms that change, limits and pauses

## The problem

Tried as an operator would, the bank could change neither its fee, its name nor its epochs, and `tallow issue 9000000000000000000`
succeeded. `check` also passed plans that `apply` refused.

## A fee that changes

A keyset's id covers its fee and its expiry, so an open keyset can change neither. Each `Epoch` now has its own fee, and the view has
`Terms` for those to come.

| Option | Why not |
|---|---|
| Replace the upcoming keyset, so that a fee comes an epoch sooner | It already signs outputs. It would have to stay as a retired keyset, with its dates shared by its successor. |
| Rotate at once, as cdk does | Every wallet's next swap fails at one instant. `rotate seed` does that already, for whoever wants it. |
| **Only keysets that are not yet open** | Chosen. No published fact changes. |

The first sketch kept the epochs' numbers consecutive. That repeats pool-4: a history that has the
change and one that lacks it give one number to two keysets, and pooling strands the coins of one. So the numbers jump by a hash of the new
terms, as they do at a new seed. The price is the same too: a long number costs 4 bytes more in each write of the log.

For the same reason a recovery takes the terms from the latest view in reach, and the leader refuses a new fee while log time has
yet to reopen the keysets of lost history.

Two rules had assumed that all epochs are equally long. The overlap now follows an epoch's own length. The stages of sales' names
subtracted one length from the latest start, and so would have retired a period up to 89 days early once `active` fell from 90 days to one.
Each epoch now records when it was due to open.

## Limits

| Question | Answer |
|---|---|
| Where? | In `Ledger::check`, at the end of the leader's log. Only there does a limit on the total hold under concurrent claims. A plain swap pays two comparisons for each write. |
| Refusal or 503? | A 503, even for a quote, though Cashu has codes for both. A refused wallet drops its outputs, and another copy of its request could commit once the limit is raised. |
| Is a mint limited? | Only paused. The bank has the customer's money already. |
| Is a report that is sent again after a loss? | No. It once had its 200, and nothing tells it from a new one. Nothing can be minted during that hold. |
| A default? | 2^53 - 1 outstanding, which no real bank meets and most readers of JSON cannot count beyond. Banks for trials have none, since tests use the largest coins. |

A 503 has a cost. A melt above the limit may commit later, so its coins are tied up. Our wallet makes its own quotes and would
have walked into that, so it now asks for one first.

## What it costs a payment

Instructions for one swap of five coins for five, counted by callgrind over 100 swaps in the `fast` profile, at each commit and its parent.
The counts leave out the curve. Such a payment takes about 360 µs in all, so the 860 that were added are about 0.1%.

| Change | The signer's task | The leader's ledger |
|---|--:|--:|
| Terms and limits (2318f4e2) | +488 | +50, from 2,845 |
| [Recoups](revoke-and-recoup.md) (0fd2ec7b) | +284 | +40 |

Statements add nothing to a payment's path. The longer epoch numbers after a change of fee were not timed.
