# A second opinion on an outage

## The problem

After a reboot of all three sequencers, no uptime [measures the time](measured-time.md). The bank believed the wall clocks if they agreed, for up to 7 days. Machines that share
a bad time server, or whose hardware clocks all keep local time, agree too. After a power cut of 5 s with all clocks an hour ahead, log time was ahead within 400 s ([kb-30](bugs/kb-30-three-clocks-boot-ahead.md)).
A lock that opens early gives a payer its coins back, so this loses a customer's money.

We had filed it as having no fix, since the two cases give the bank the same readings. That is true only of the readings that it took.

## Options

| Option | Verdict |
|---|---|
| A longer probation | It helps only if somebody mends the clocks meanwhile. |
| An operator confirms every outage of over a minute. | Safe, and the default now. Alone it would undo what `at_risk` is for: a bank that returns from a power cut by itself. |
| NTS or Roughtime | A new protocol, new hosts to reach and keys to keep, for one reading in years. |
| The date of an object that the leader has just written | A folder's dates come from our own clock, and a listing can be cached. |
| **The `Date` of a new HTTPS answer from the archive's server** | Chosen. The bank already reaches that server, TLS proves who answered, and it usually lies in another region. |

The bank cannot know whether that server shares its time source, so the plan must say `independent_clock = true`. It is off by default, since a wrong "yes" brings the bug back unseen.

## The rule

An outage of over a minute gets a length only if all three voters are within 58 s of the server. That is the operator's bound too: any wider, and the gap that is left could raise a doubt again.
The length ends at the earlier of the server's time and the voters'. So a server that is wrong alone can only keep the bank waiting, or make log time under a minute late.

- **Nothing is added for the answer's delay.** The server read its clock before the answer came, so a delay errs early, which is safe. But log time regains only 2 s an hour, so an answer that took over 5 s is dropped.
- **Only the leader asks, and only the length is logged.** The log's format did not change, and a later leader needs no second answer.
- **The cap of 7 days, the probation and the slow catch-up stay.** They cover a plan that was wrong about the server.
- **The server resolves no other doubt.** Clocks that jump while uptime runs are contradicted by a measurement, and still need an operator.

At first we logged nothing until the length was confirmed. After a second power cut the bank then could not say when its newest entry was written, which brought [log-2](bugs/log-2-a-hold-gives-a-false-time.md) back.
So the voters' own figure is logged too, marked as unconfirmed, and moves nothing.

A restore onto other machines is an outage like any other, from the archive's last entry.

## A dev bank

A laptop is off every night, and its dev bank has no archive. With the rule alone, every morning would have begun with wallets that make no locks.

| Option | Verdict |
|---|---|
| Sequencers of a dev bank believe their clocks, as before. | The rule would go untried wherever people try the bank, and a night would still take 85 minutes to make up. |
| **`tallow dev` runs `confirm-time` with its own clock as it starts.** | Chosen. It already answers for the disks. The nodes have no special case, and the time is right at once. |

It does so only for an outage that lacks nothing but the second opinion, which the leader's `tallow_sequencer_unconfirmed_outage_seconds` shows. A jump, or over 7 days, is left to the user as before.

## Checks

No simulated run lasts through a probation, so the observer judges the time to which a logged length *would* lead. The simulated server is right, 30 s or 8 hours off either way, or has no clock.
With `--archive --disaster long-outage`, seeds 0 to 59 pass, and in 30 of them the server confirms an outage. The sequencers' own tests follow the catch-up to its end.

Several of those tests had shown that some outage is *not* believed. They would now have passed for the lack of a server, so they were given one that sides with the wrong clocks.
