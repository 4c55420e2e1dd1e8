# Checking the bank from the outside

## The problem

The simulator runs the real logic, but shares the bank's types, hashes and cryptography, and has no sockets, threads or
files. A mistake in a shared definition, or in the runtime, would pass it. So there is a second checker, written from the
brief, the design and `docs/protocol.md`, with no dependency on the bank's crates. Its first run agreed with the bank on
spend ids, receipts, notes and treasury signatures, which is also a test of those documents.

## Choices

**The checker is told nothing.** The record holds raw requests and responses. Whether a coin is genuine, a witness opens its
lock, or a swap balances is worked out from those alone, so a bug in the recorder cannot excuse the bank.

That needs each output's coin, which normally takes its secret and blinding factor, and a multiplication for the wallet and
another for the checker. A test has no privacy to keep, so a run uses one blinding factor. Then Y = B_ - R and C = C_ - rK
with rK cached: both sides only add points. What is left is the DLEQ check. A record of 1.3 million requests and 2.8 GB was
swept and checked in under two minutes on 8 cores.

**No search.** A general linearizability checker is exponential. Here every fact is written once, so it is enough to know
when any client first saw each spend, and to compare that with when later calls were sent.

**"Unknown" is the checker's decision.** The sweep just stops at its deadline. The checker finds for itself which spend is
unsettled and which coin has no closing status. A test removes each call of a sweep in turn, and demands "unknown".

**Cuts by proxy.** Firewall rules need root. A proxy that closes connections is too kind, since the peer learns at once, so
these hold bytes silently and deliver them late. A one-way cut of bytes differs from one of packets, where lost
acknowledgements stall both directions; the run on separate machines covers that.

**A full disk by `RLIMIT_FSIZE`.** It can be set on a running process without privileges, and fails every write. It is not
`ENOSPC`, which the run on separate machines had: the store stopped with a clear message and came back, and the sequencer
reported that it could not prepare its next file.

**A kill between commit and reply, without a hook.** A random kill seldom lands there, and the gateway hedges to another
signer anyway. The scenario holds back every signer's replies to one gateway, waits until another gateway says SPENT, kills
all the signers, and throws the held bytes away.

## What it found in the bank

No broken promise, in over 6 million requests on one machine and 1.8 million across machines.

- Status that names an archived keyset says SPENT for a coin spent under another archived keyset. The first run with short
  epochs reported 60 such states. The simulator had met the same thing, and it had been accepted, since tombstones name no
  keyset and the coin cannot be spent. It is now a stated limit, and the checker allows exactly that case.
- Fuzzing found nothing in requests, messages, tokens, locks or chunks. With checksums turned off it found eight ways in
  which a file that contradicts itself caused a panic, a huge allocation or an endless loop: a run's index out of order; in
  the manifest, a section's size, a page size, rows merged out of order and one run described twice; in the log, a frame's
  position, a segment's position and a repeated voter. Each needs a valid checksum, so a faulty writer and not a faulty
  disk. All are now errors.

## What was wrong with the test

Passing at the first attempt proved little, so eleven banks were built with one rule broken each.

| Broken rule | Scenario | Caught as |
|---|---|---|
| `ConflictCheck`, `OutputCheck` | `lost-reply` | `Once`, `SameBytes`, `Value` |
| `StatusBarrier`, `UntornRestore` | `stale-nodes` | `StaysSpent`, `NoBurn` |
| `RetryFirst` | `epochs` | `Final` |
| `Tombstones` | `epochs` | `StaysSpent` |
| `NoForgetfulVoter` | `sequencer-disks` | `Grounds`, and the bank did not recover |
| `BlockChecksums` | `store-bits` | The audit only |
| `RefuseAtFact` | `random`: missed. `stale-nodes`, once changed | `Final`, `Grounds` |
| `SignAfterCommit` | `leader`: missed. `stale-nodes`, once changed | `Once`, `StaysSpent` |
| `QuorumConfirms` | `stale-nodes` | Missed, before and after |

- **One store a zone hid a whole class of bugs.** All of a request's keys were read at one position, so the rules about
  absence never mattered. Scenarios with proxies now have two stores a zone, and one makes their feeds stutter.
- **Killing a leader on loopback loses no entries,** because they have already left. Cutting it from its peers alone does.
- **`QuorumConfirms` is still missed.** The likely reason is that a leader without peers steps down before its successor has
  committed anything. It takes a slow clock, which the simulator has.
- **Roaming wallets starved the test.** With a zone cut off, every wallet was soon waiting at its gateway, and the record
  showed 2.3 s without a payment that was not the bank's doing. Half of the wallets now keep to one gateway.
- **A stall that was the recorder's.** Payments stopped for 1.5 s just after `tallow apply` began, which looked like a fault
  of the membership change. The record showed every call answered within 13 ms, with 12002: the one thread that fetched
  keysets was waiting at the destroyed gateway while the epoch changed. There is now one for each gateway.
- **The yardstick for latency included the opening of connections,** with a p99 near 100 ms, so "no slower" could hardly
  fail. The first second is now left out.
- **Two false alarms.** Three requests sent under a millisecond before a gateway was killed were blamed on the phase
  before; a request now belongs to the worst fault that it meets. And a status query that named a made-up keyset was
  rightly refused.

## A second reading

The promises were listed again from the requirements and the manual, and compared with the checker's code.

**One stated promise was false.** The page said that with two sequencers' disks lost "the bank stops rather than guess". A
throw-away scenario killed one sequencer, ran on for 3 s, and then took those 3 s from the other two.

| Their disks | The bank | Breaches of `Once` |
|---|---|--:|
| Both empty | Stopped, with an alarm | |
| One empty, one an old copy | Carried on; status healthy; the audit passed | 157 |
| Both old copies | The same | 170 |

Only a disk that shows its loss counts towards stopping. This is outside the assumption of one bad disk at a time, so the page
was corrected and the code was not. Stores that outlived the rollback had evidence, a position beyond the leader's log, and
nothing looks at it. That would catch some such cases, and is not built.

**The checker let four things pass,** and now does not: "too old to tell" for a spend not known to have happened, which also
counted as settling it; a 10001 for a retry of a finished spend; a page of payouts with a wrong signature; and a long wait, if a
worse fault struck before it ended.

That last gap came from one of the three checks that had been loosened after they failed. The other two, for tombstones and for
a keyset that was never listed, allow only what the documents do.

## The last run, at 7212499

Each check was run once, with the stricter checker. The figures are [below](#what-clients-waited-at-7212499).

| Check | Result |
|---|---|
| Two banks on separate machines; 19 scenarios on one; 100,000 simulated seeds; 10,000 real payments | All pass |
| The 49 broken rules | All caught, the hardest after 717 seeds |
| `tallow-sim 0..4100 --market` | Two seeds fail, as `Stuck` |

- **Seed 1229** looked like a store that had hung. It had drawn a 512-byte memtable, was behind from early on, and applied
  about five entries a second to the end. **Seed 3437** rebuilds a store in 256-byte chunks until second 57, and the audit that
  waited for it has not finished at 75. Neither gave a wrong answer. The minute was not lengthened, so both still fail.
- **A sequencer that wakes from a pause stalls payments** for up to 380 ms, on one machine. The earlier table missed it by
  quoting the pause and not the recovery. In the logs of two more runs there was no election, and the stall ended about when the
  leader connected to it again. We did not find the cause.
- **The sweep is slow with a gateway gone for good,** since it keeps trying that one with a 5 s timeout. It took over two minutes
  on the second bank, in which the short epochs were archived, so much of that sweep met only tombstones.

## Fuzzing, at 150 s a target

| Target | Input | Runs in 150 s |
|---|---|--:|
| `http_request` | Paths, bodies and WebSocket messages | 6.9 million |
| `message` | Messages between nodes, and log entries | 19 million |
| `log_file` | A sequencer's first log file | 980,000 |
| `run_file`, `manifest` | A store's files, then look-ups, recounts and merges | 430,000; 1.4 million in 180 s |
| `chunk` | A piece of a range that is being copied | 680,000 |
| `token`, `lock` | Tokens; secrets and witnesses | 5.4 and 24 million |
| `text` | Quotes and `bank.toml` | 4.7 million |

## What clients waited, at 7212499

The slowest payment around each fault, from one run of `tallow chaos run leader each-role stay-down` at commit `7212499`, with bank
and wallets on one 8-core AMD EPYC virtual machine. The median without faults was 1.4 to 1.8 ms. No request failed for these faults.

| Node | Killed | Paused |
|---|--:|--:|
| The leader (twice each; target 500 ms) | 26 and 55 ms | 373 and 378 ms |
| A follower | 11 ms | 9 ms |
| A signer | 9 ms | 182 ms |
| A store | 9 ms | 67 ms |

A leader that is stopped with SIGTERM cost 7 ms, and one that lost only its peers 360 and 459 ms, in `stale-nodes`. While a
follower, a signer and a store all stayed dead, the median was 1.7 ms and p99 7.9 ms; while they stayed frozen, 1.3 and 2.8 ms.

When a paused sequencer wakes, even a follower, payments can stall again: for 333 to 380 ms in three of four cases. The cause
is not known. It was not seen on separate machines.

On separate machines the recorder ran with `--retry-window 90s --duration 340s --rate 4000 --wallets 128`.
It ran against three 4-core virtual machines 2 ms apart, with public
TLS and 30 s epochs, at commit `7212499`. All 1.2 million requests, with 486,000 spends, passed, and so did the audit.

| Fault | Longest time without a payment |
|---|--:|
| Power cut of each zone, dropping unsynced writes | 361 ms |
| Power cut of all three for 3 s, three times | 3.9 s |
| A zone cut off for 30 s: both ways, outward, inward | 578 ms, inward |
| Each zone frozen for 4 s | 342 ms |
| One zone cut off, then power cuts of the other two, the last back after 10 s | 11 s |
| A full disk; a clock a year ahead; a disk at 20 operations a second; 10% packet loss | under 150 ms |

A second bank, recorded for 360 s, met these in turn: an old disk on a sequencer and on a store, an empty disk on each, a store
added with `tallow apply`, a follower's machine destroyed and replaced, and a power cut of every machine. `apply` finished 2 s and
6 s after the new machines started. Payments stopped for 1.8 s in the last cut, and otherwise for at most 361 ms. Its 1.3 million
requests passed, and so did the audit, though by then only tombstones, deposits and payouts were left to count.

## A bound that could not fail, and a command that was gone

A wait of over 500 ms was printed and changed no verdict, and zones had no bound at all. Each stall is now listed against its bound, and
`--fail-on-stall` makes it a breach. That is not the default, since bank and wallets share one machine: with about 80 runnable threads on
32 cores, payments took up to 253 ms with no fault.

Our first rule bounded every time in which no payment cleared. When a cut zone returned it found pauses of up to 1.4 s. We put them down to the
wallets, which gather at the gateway that does not answer, so a pause now counts only from when two gateways keep clients waiting. That
guess was wrong. The pauses remain, at up to 2.3 s on a busy machine, and all three gateways are slow in them, even for `/v1/keysets`. 0.2.0
has them too, at up to 0.8 s, and the simulator does not. The proxies deliver every abandoned dial at the heal, but dropping those still left
539 ms. The dials that were [not yet abandoned](failures-at-peak.md#the-stall-when-a-cut-heals) were the cause.

With the leader paused, 0.2.0 fails the bound, with waits of 379 to 456 ms. On the same eight cores commit `722c4fc` passed, at 101 to 125 ms.

`false-vouch` still ran `tallow vouch`, which had been removed, and took the usage error for a refusal. It now gives the false word that an
operator can give today, `recover --disks-are-current`, and demands the refusal and the stop. The same hole was in every step that expected a
command to fail, so all now treat a usage error, a panic or a hang as the scenario's failure. Three more accepted any failure where they meant
a request for `--accept-loss`, or ignored the result: `format-all`, `format-logs`, and the try with too small an amount.
