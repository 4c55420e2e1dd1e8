# Checking the promises of 0.3.0

This check was made by a model that wrote none of Tallow's code. It is no outside audit. It asked whether real processes keep what the
documents promise, and whether anything that worked in 0.2.0 has stopped working.

**No wrong answer was found.** One scenario failed on an alarm, one time bound was missed, and there were four faults in messages or documents.
[A second round](#the-second-round), on later code, found no wrong answer either. It found one way to pay a payout twice, which is mended.

Everything ran on loopback on one shared machine of 32 cores, with load averages of about 20 to 100. So the times say little about speed.

## The promises

"Chaos" is `tallow chaos`. "Second" is a separate recorder and checker in Python, which shares no code with the bank and is not kept here.

| Promise | Stated in | Checked by |
|---|---|---|
| A coin, note, deposit or output is honoured once | [Promises](../docs/promises.md), 1 | Both |
| A signed spend is saved, and a retry or restore gets the same bytes, at any gateway and in any order | Promises, 2 | Both |
| Spent stays spent, and no answer shows half of a spend | Promises, 3 | Both |
| An error is no answer; a refusal is final and has grounds | Promises, 4 | Both |
| No value is created, and no coin is burned | Promises, 5 | Both, and `tallow audit` |
| Signatures carry proofs, `spent_by` names the spend, and receipts verify | [Protocol](../docs/protocol.md) | Both |
| Locks open only to their key, refunds wait, keysets expire once, and subscribers hear | Promises | Chaos |
| A deposit is minted or cancelled, never both; a payment funds one request | [Treasury](../docs/treasury.md) | Both |
| Each deposit and melt is in its feed once, without gaps | Treasury | Both |
| One zone's old or empty disks cost nothing | [Recovery](../docs/recovery.md) | Both |
| After worse the bank stops, and `recover` loses nothing or states the loss | Recovery | Chaos; second for one case |
| A voter that is silent for a minute is demoted, and the other two may then restart, reboot or lose a disk | [Sequencers](../docs/sequencers.md#while-a-zone-is-down) | Second |
| A lost leader costs at most 500 ms | Promises | Both |
| With every signer silent, a payment gets a 503 after 3 s | [Changelog](../CHANGELOG.md) | Two direct tries: 3.1 and 3.0 s |
| Banks, vaults and wallets of 0.2.0 open as they are, and its invoices are paid | Changelog | Chaos, and a script of ordinary use |

## What was run

| Run | Commit | Requests | Faults | Result |
|---|---|--:|--:|---|
| Chaos, with the settings of `.ci/run` but `--jobs 4` | `ae14411` | 1,530,776 | 51 scenarios | 50 pass; `log-bits` fails |
| Chaos, upgrades from 0.2.0 | `6a12973` | 242,298 | 6 scenarios | Pass |
| Chaos, the three zone cuts, beside 0.2.0 | `6a12973` | 118,133 | 3 scenarios | Pass, with stalls |
| Second recorder, three banks | `ae14411`, `6a12973` | 221,367 | 89 | Pass |
| Second recorder, four banks | `1c6dbbe` | 286,668 | 113 | Pass |
| Ordinary use across an upgrade | `ae14411`, `1c6dbbe` | 94 commands each | | As in 0.2.0 |

**The second recorder** has 12 wallets. They race up to three spends over shared coins, reuse outputs, hang up, retry at other gateways,
forge and unbalance spends, ask for status and restore, reuse payment ids, race a melt with a swap, and race a cancellation with mints, both
over HTTP and with `tallow treasury cancel`. A sweep then settles every spend, asks each gateway about every coin, and reads both feeds.

At `1c6dbbe`, 162,423 requests got a 200, 70,376 a 400, and 53,869 no answer, mostly from a dead gateway. Of 41,722 operations that took
effect, 2,865 were mints and 1,498 were cancellations. Beside them `tallow load` cleared all of its 748,857 payments, at 1,000 a second,
alternately wallet-shaped and with `--phones 0.2`, and found no promise broken.

The faults came one at a time: SIGKILL, SIGTERM or SIGSTOP of one to three nodes or the leader; a killed, paused or rebooted zone; all
signers killed; everything killed or rebooted; and old or empty disks in one zone. A reboot here is a kill that also loses the memory folder.
Then a zone was killed or paused for 70 s, and a second sequencer was restarted twice. In all but the first bank it was also rebooted, given
an old disk, and given an empty one. At `1c6dbbe`, payments resumed within 1.4 s of each of those starts. In four banks a second zone was
then killed and the first brought back. They stopped, as documented, and `recover` lost nothing.

At `1c6dbbe`, a lost leader stopped new swaps for 0.20 s at most, at loads of 33 to 63.

**Ordinary use** followed the README and [operating](../docs/operating.md): `init`, `start`, open and locked invoices, uncollected tokens
and a deposit under 0.2.0; then the changelog's upgrade; then paying, settling, restoring, wallets and treasury commands of 0.2.0 against the
new bank, a rolling restart, every rotation, `apply`, `bundles`, and `recover` from two emptied logs. Each exit status matched that of the same
script without an upgrade, except for `treasury cancel`, which is new. No field of `status --json` was lost at `ae14411`.

### Both checkers can fail

| Doctored record | Chaos | Second |
|---|---|---|
| A spent coin reads unspent | `StaysSpent` | Caught |
| A retry has other bytes | `SameBytes` | Caught |
| An honoured spend is refused | `Final`, `Grounds` | Caught |
| The second half is missing | UNKNOWN | Not tried |
| A losing rival, a losing cancellation or an unbalanced swap gets a 200 | Not tried | All caught |
| A restore or the deposit feed lacks an item | Not tried | Both caught |

## What was found

| Finding | At `1c6dbbe` |
|---|---|
| `log-bits` failed with seed 1321608601. A flipped bit in a sealed log file raised the alarm `history`, which stood until the file was trimmed, so `status` stayed red for over a minute. Its record passed. | `7673dc8` drops such a file early, and has a test. This check did not play the scenario again. |
| With a voter demoted and a second zone lost, `status` did not name `recover`. Its only alarm was about log time. | It names the cause and `recover`. The alarm about log time was still shown. Since then, only a sequencer that has a leader and has caught up raises it. |
| Repeating a deposit's report without a leader got a 200 in 0.2.0, and now gets no answer. That is deliberate, but the promises and the changelog did not say so. The changelog also lacked `treasury cancel` and `issue --uncollected`. | Documented. |
| The metric `tallow_store_credit` was gone, though the manual still described it. | Documented. |
| With a read-only `treasury/`, the treasury's commands exit with 0 and keep no mark, without a word. They then cannot expose a restore. | Open. They have [refused](restored-whole.md#the-treasurys-mark) since. |
| `cut-zones`, `mute-zones` and `deaf-zones` went over their bound of 300 ms 20 times in 18 cuts, at or just before the heal, for up to 1.9 s, at loads of 20 to 70. Beside them 0.2.0 also stalled for up to 1.9 s. | Open then, and [since mended](failures-at-peak.md#the-stall-when-a-cut-heals). |

`stray`, which had once failed at a load of 110, passed in its one run here, at a load well below that.

One false lead: a probe took 8.2 s to clear after a restart. It had drawn the paused zone's gateway four times in a row. For the same reason,
the second recorder's waits say nothing while a gateway is paused.

## What the first round did not cover

- Chaos on `1c6dbbe`, which was left to `.ci/run`, and any later commit.
- Real power cuts, reboots and separate machines. Unsynced writes survive a kill, so only the simulator and earlier runs test `fsync`.
- Wrong clocks, the hold after a ten-minute outage, and retries 30 days after expiry, other than with epochs of seconds.
- Overload, storms, crowds of connections and the README's figures. The second recorder gives up within 5 s, and never met a 503.
- In the second recorder: partitions, overlapping faults, locks, epochs, subscriptions, feeds' signatures and accepted losses.
- Fees, public TLS, HTTP/2, proxies, systemd, stock wallets, upgrades from 0.1.0, and unlinkability.

## The second round

Another such model checked `bf56e0f`, and aimed at what had changed since `fc0b79c`. The build used thin link-time optimisation, which a release
does not. The promises were those above that the second recorder checks, but for the leader's 500 ms, and these:

| Promise | Stated in | What clients did |
|---|---|---|
| Each reply belongs to its request | HTTP/1.1 | They pipelined up to 16 mixed requests, some chunked, padded, split or with `Expect`. They left, reset, half-closed, or cut a body short. |
| A wrong coin, note or witness gets 10001, and harms no good one | [Protocol](../docs/protocol.md#refusals) | They spoiled one or two inputs among up to 990, in 21 ways, and sent good spends to the same gateway at that moment. Some errors were pairs that cancel in a sum, and some signatures had an odd y. |
| A lock opens only to its key | [Promises](../docs/promises.md#further-promises) | They spent 134,266 locked coins, and checked receipts with their witnesses. |
| A melt that survives a loss is paid once | [Treasury](../docs/treasury.md#doubtful-payouts) | A core system followed the manual while every disk was restored, once or twice. |

Five banks ran at load averages of about 10 to 70: three with IFMA, one with AVX-512 and one with AVX2. **All five records pass, and so does each audit.**

| What | Count |
|---|--:|
| Requests recorded | 458,770 |
| Answered with 200, 400, 503, or not at all | 291,414; 103,396; 83; 63,877 |
| Operations that took effect | 107,593 |
| Pipelined requests, and those whose reply was read | 126,017; 93,966 |
| Spoiled spends, none of which was honoured | 23,846 |
| Payments of `tallow load` beside them, at 2,000 a second, all cleared | 1,799,592 |
| Faults, one at a time | 197 |

The faults were those of the first round, with its long outage and recovery in one bank, and three new kinds:

- **26 cuts** of a link, a zone or the leader's zone, for 2 to 6 s. A proxy on each link was frozen, and then woken or killed.
- **25 kills as the log rolled,** of the leader or of all three sequencers. They were sent 0 to 2 ms after the spare file was renamed.
- **12 stores with a disk from the bank's first seconds,** each killed again within 2 s of its start. In 8 the log had been trimmed past that disk.

A separate script pipelined 1,440 requests, some with replies for 1,000 coins, to a reader that was slow. Each got its own reply, in order. A gateway
that was stopped answered the 30 requests that it held, and closed their connections. 0.2.0 did the same in both.

The checker caught all 12 doctored records, made from a trial run at `2e99e08`. The new ones were two pipelined replies exchanged, a quote for another's request,
a bad witness honoured, and a good one refused.

### A payout that was paid twice

At `2e99e08` a doubtful payout that the reader had not reached was also in the feed. The manual said that the list could be read on any day, and did not
say to match the feed by quote. A core system that read the list between a recovery and its next reading of the feed paid from both. Since `bf56e0f`
the list holds only what lies behind the reader.

| Commit | Restores | Read first | Melts that survived | Paid from the list | Paid twice | Unpaid |
|---|--:|---|--:|--:|--:|--:|
| `2e99e08` | 1 | List | 363 | 201 | **201** | 0 |
| `2e99e08` | 2 | Feed | 640 | 270 | 0 | 0 |
| `bf56e0f` | 1 | List | 1,206 | 0 | 0 | 0 |
| `bf56e0f` | 2 | Feed | 2,597 | 1,365 | 0 | 0 |
| `bf56e0f` | 2 | List | 2,596 | 1,412 | 0 | 0 |

With the list's payments left out, that checker reports each of them as unpaid.

### What it did not cover

- Any bound on time. The recorder's own wallets wait at gateways that are cut off, so its gaps say little.
- Power cuts. A kill keeps unsynced writes, so only the simulator tests that one sync is enough to begin a segment.
- A store that returns from a fork, memory images, and the other promises across an accepted loss.
- Overlapping faults, locktimes, several keys, HTLCs, epochs, subscriptions, TLS, HTTP/2, upgrades and `tallow chaos`.
