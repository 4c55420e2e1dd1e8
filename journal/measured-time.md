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

Of three measurements the middle one counts, and of two the later, because a paused virtual machine loses uptime and seldom gains it.
The old bound stays: log time never passes the wall clocks of a quorum. So no fast uptime can do harm by itself.

Wall clocks and uptime drift apart when a time server steps the clock by a little. Within a minute of each other, the measured time
follows by 500 ppm, which is the most that NTP slews. A fixed tolerance for each renewal would have let many small steps add up.

## When all three have rebooted

Nothing measures that outage, and clocks that all boot 8 hours ahead look exactly like 8 hours without power. Always asking an
operator would be safe, but every power cut would then leave locks late until somebody noticed. So the bank believes the clocks if:

- All three agree within a minute, and had not been seen to jump before the outage. The log remembers a jump for that purpose.
- The outage is at most 7 days. That covers a long weekend, and is well inside the 30 days of retries.
- They have had 5 minutes to be mended, or the outage's own length if that is less. A machine whose hardware clock is in local time boots
  hours wrong, and is put right within a minute or so.

It then catches up at ten times real speed with an alarm on, and by no more than the clocks first claimed. These numbers are
judgements. On real processes, a 15-minute outage stood for 300 s and was made up by 406 s. An outage of 12 hours takes 85 minutes.
`tallow confirm-time` ends any wait. It makes the operator type the time, because their computer may share the bank's time server.

A bank that has issued nothing takes the time on which its three sequencers agree at once, so `init`'s clock matters only for the dates
of the first epochs.

## Going back

Holding time back is not enough when it is already ahead: in a bank of 0.1.0, or when clocks were wrong from the first start. So log
time is set back when it is 10 s beyond a quorum's wall clocks. We cannot tell clocks that were mended from clocks that broke, and the
earlier time is the safe one for locks and keysets. The anchors stay, so if the clocks return, so does log time.

Epochs never return to an earlier stage. The price is that an expired query of the payout or deposit feed can be replayed while log
time is behind. It only reads, and an operator sees the alarm.

## What we got wrong

- Each step is limited to four epochs, so that signers are not buried in keys to derive. We counted from log time, and after a rewind of
  8 hours with 3 s epochs it crept back for four minutes. The simulator found it at seed 20. It now counts from the last open epoch.
- A new seed opened its epoch at log time. During a rewind that dated the keyset in the past, and its coins expired when the clocks
  were mended. The simulator found it once in 2,500 seeds. The epoch now starts no earlier than the active one.
- A signer may find a lock open by a view from before a rewind, such as the genesis view that it starts with. A refund is now dated by
  that view, as a treasury note is, and the leader returns it if log time has gone back since. We found this by reading. The simulator
  did not reach it in 4,500 seeds with the rule broken, so only scripted cases check it.
- The wallet [dates locks by log time](wallet-time.md), so a lock of 10 minutes would have lasted one while time caught up. `/v1/time` now
  gives the lag. In doubt it gives none, because a lock that is years too long is worse than a short one.
- Certificates "never expire", but they begin in 1975, and a machine without a clock battery boots in 1970. They are now judged at a
  fixed time.
- Tests that open an old bank and wait for a green status passed only on the day that the fixture was written. A fixture's age is an
  outage, so they now confirm the time.

Gateways and stores read no wall clock. A signer uses its own only to turn a refusal into "not yet".
