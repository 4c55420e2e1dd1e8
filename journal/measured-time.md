# Measuring time by uptime

## The problem

[Log time](log-time.md) followed two wall clocks at up to ten times real speed, began at the clock of whoever ran `init`, and never went
back. We reproduced both faults on 0.1.0, with a preloaded library that shifts the wall clock of chosen processes.

| Fault | Log time afterwards | Payout feed |
|---|---|---|
| `init` 8 hours ahead | 28,796 s ahead | Refused as expired |
| Two sequencers a day ahead for 45 s | 396 s ahead | Refused as expired |

The rate limit could not tell catching up from running away, because the leader had no evidence but wall clocks.

## Where the evidence comes from

| Option | Verdict |
|---|---|
| The leader's steady clock alone | It is lost at each election and restart, so a rolling restart would launder a jump. |
| Each node keeps a count in its memory folder and gossips it | A count must be adopted from peers, and one bad count spreads. It also needs a file and its failures. |
| An outside time service, such as Roughtime | A bank's network may reach nothing outside, and it moves the trust instead of removing it. |
| **The log holds, for each voter, its boot id, its uptime and the time** | Chosen. |

Uptime is Linux's `CLOCK_BOOTTIME`. Nobody can set it, it counts sleep, and it outlives the process. Any leader can work out the time
from the log and the hellos, with no state of its own. A machine that reboots is anchored again from the other two, so the chain
breaks only when all three are down at once. The anchors are written once in ten minutes.

Of three measurements the middle one counts, and of two the wall clocks [decide](#dating-locks).
The old bound stays: log time never passes the wall clocks of a quorum. So no fast uptime can do harm by itself.

Wall clocks and uptime drift apart when a time server steps the clock by a little. Within a minute of each other, the measured time
follows by 500 ppm, which is the most that NTP slews. A fixed tolerance for each renewal would have let many small steps add up.

## When all three have rebooted

Since 0.7.0 the clocks alone are believed for only a minute: see [a second opinion on an outage](independent-clock.md). The rest of this still holds.

Nothing measures that outage, and clocks that all boot 8 hours ahead look exactly like 8 hours without power. Always asking an
operator would be safe, but every power cut would then leave locks late until somebody noticed. (Past ten minutes it must
[ask about the disks](restored-whole.md) anyway, which says nothing of the clocks.) So the bank believes the clocks if:

- All three agree within a minute, and had not been seen to jump before the outage. The log remembers a jump for that purpose.
- The outage is at most 7 days. That covers a long weekend, and is well inside the 30 days of retries.
- They have had 5 minutes to be mended, or the outage's own length if that is less. A machine whose hardware clock is in local time boots
  hours wrong, and is put right within a minute or so.

It then catches up at ten times real speed with an alarm on, and by no more than the clocks first claimed. These numbers are
judgements. On real processes, a 15-minute outage stood for 300 s and was made up by 406 s. An outage of 12 hours takes 85 minutes.
`tallow confirm-time` ends any wait. It makes the operator type the time, because their computer may share the bank's time server.

At first that time only had to be within two minutes of the clocks, which were then believed. So a time server that was 30 s fast put log
time 30 s ahead, on a true word from the operator. A tighter bound would only have shrunk the error, and refused anyone who types slowly.
The operator's time now *is* the measured time, and the clocks are the second witness: log time passes neither, and locks are dated by the
later. The bound became the usual tolerance, since a wider gap would raise the doubt again. The price is that a reading which is 20 s stale
keeps log time 20 s behind for 11 hours. The simulated operator had waited for the faults to end, which hid this, and no longer does.

A bank that has issued nothing takes the time on which its three sequencers agree at once, so `init`'s clock matters only for the dates
of the first epochs. That also holds if the third is heard late. Before, a bank that was started two days after `init` could then take hours
to catch up.

Two clocks that differ by over 10 s say nothing of an outage's length, until a third is heard. We had taken the earlier, as is safe for log time. But
the anchors then carried one slow clock's error, and their uptimes agreed on it, so a lock was dated 49 s early. We found this by reading, in a
new bank, and the same held after a power cut. Our first fix guarded only the moment of the estimate. A search of rival generations then found
a clock that went back just afterwards, and took the outage off again, so the rule now holds until the outage is made up for.

## Going back

Holding time back is not enough when it is already ahead: in a bank of 0.1.0, or when clocks were wrong from the first start. So log
time is set back when it is 10 s beyond a quorum's wall clocks. We cannot tell clocks that were mended from clocks that broke, and the
earlier time is the safe one for locks and keysets. The anchors stay, so if the clocks return, so does log time.

Epochs never return to an earlier stage. The price is that an expired query of the payout or deposit feed can be replayed while log
time is behind. It only reads, and an operator sees the alarm.

## Dating locks

Log time has a safe side, which is early. The date from which a lock runs has none: too early lets the payer take the coins back, and too
late ties them up. It had been worked out by four cases, and each of these got through.

| Case | Got | Now |
|---|---|---|
| An outage of 16 days, then `confirm-time` | A lock of 7 days opened after 3 s | Any doubt gives no date, and `/v1/time` is not `current`. Wallets of 0.2.0 already wait for that. |
| One timer gains 72 s, and a peer reboots (market seed 10731) | The peer was anchored to the later of two measures. Two of three then agreed, and locks were dated 71 s ahead. | A rebooted machine's own wall clock chooses between two measures. A lone measure never anchors it ahead of that clock. |
| A time server is 30 s slow | A lock began 31 s early | The date is the later of the wall clocks and the earliest of two or more measures. |
| A time server is 8 hours fast after a blackout | Locks lasted 8 hours too long | An outage of over a minute dates nothing until the machines have been up as long, or for 5 minutes. |

The simulator checks the date in every reply of a leader. With clock faults several times as frequent as usual, 1,000 seeds found one more way for a
lone timer to be copied: the end of an outage anchored every machine afresh. It now adds the outage to each anchor. A whole restore
found another: for its first second, a new leader gave the date that it had worked out on its empty disk.

The last wait counts uptime, not time since the operator's answer, so that a bank that was held for a while, or a dev bank on a laptop,
makes locks at once. With only two voters heard, a date needs their wall clocks or their uptimes to agree within 10 s.

Some cases cannot be told apart. A lone timer that is over 10 s fast looks like wall clocks that went back, so locks wait for a second
measure or an operator. At first we sided with the wall clocks up to a minute, and 3 market seeds in 1,700 dated locks 25 to 30 s early.
Timers that are all fast by under a minute look like a slow time server, and locks are then that much too long. We considered giving no date
once the two kinds of clock differ by 10 s. A step of the time server by 30 s would then stop locks for 16 hours, which is how long the
measured time takes to follow.

## What we got wrong

- Each step is limited to four epochs, so that signers are not buried in keys to derive. We counted from log time, and after a rewind of
  8 hours with 3 s epochs it crept back for four minutes. The simulator found it at seed 20. It now counts from the last open epoch.
- A new seed opened its epoch at log time. During a rewind that dated the keyset in the past, and its coins expired when the clocks
  were mended. The simulator found it once in 2,500 seeds. The epoch now starts no earlier than the active one.
- A signer may find a lock open by a view from before a rewind, such as the genesis view that it starts with. A refund is now dated by
  that view, as a treasury note is, and the leader returns it if log time has gone back since. We found this by reading. The simulator
  did not reach it in 4,500 seeds with the rule broken, so only scripted cases check it.
- The wallet [dates locks by log time](wallet-time.md), so a lock of 10 minutes would have lasted one while time caught up. `/v1/time` now
  gives the lag. In doubt it gave none and still called itself current, which was [wrong too](#dating-locks).
- Certificates "never expire", but they begin in 1975, and a machine without a clock battery boots in 1970. They are now judged at a
  fixed time.
- Tests that open an old bank and wait for a green status passed only on the day that the fixture was written. A fixture's age is an
  outage, so they now confirm the time.

Gateways and stores read no wall clock. A signer uses its own only to turn a refusal into "not yet".
