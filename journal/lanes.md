# Clearing swaps a batch at a time

## The problem

A signer takes 50 to 70% of a bank's processor time, and all of its rules run on one main thread. A stripped prototype that kept a batch of swaps on one core from socket to reply,
which we called a *lane*, had cleared about 1.3 times as many on eight cores. We agreed to keep lanes only if they gained 1.15 times in a real bank.

**They gained nothing there, so they are in [experiments/lanes](../experiments/lanes/README.md).** All figures are from `fast` builds, which inflate the cost of logic beside arithmetic.

Ordinary tasks [later came to take their steps on the computing threads](steps-on-the-computing-threads.md), with no second path.

## Kept: one function decides a spend

A second path must not have a second copy of the rules. `Spend` had twenty fields, and flags told its stage. It is now an `Offer`, then a `Draft` with a typed stage, and `verdict::decide` is a pure function
from the draft, the records and the view to retry, refusal, wait or claim. The signer shares `Epoch::is_closed_to` with the ledger and recovery. Its rule for revoked keysets is still its own, because it must choose a refusal's code.

Seeds `0..60` reached every path equally often before and after. The traces of every message were identical for the one plain seed and the three disasters that we compared line by line or by hash.
One case differs by design: a mint whose stub appears between two reads has its signatures checked once more.

## The profile

These are shares of the whole bank in overload, on eight cores of a busy Zen 4 with IFMA, in one run each.

| % | One coin | Wallet | Invoice |
|---|--:|--:|--:|
| Signers' main threads | 15 | 14 | 17 |
| of which the kernel, TLS and Tokio | 3 | 3 | 3 |
| Computing threads | 30 | 44 | 41 |
| of which vector arithmetic | 18 | 26 | 23 |

So removing all of the main threads' logic would gain 1.12 to 1.16, before the cost of doing the same work elsewhere. We should have stopped at this table.
The prototype's gain must have come mostly from what else it left out: a separate gateway, internal TLS, and real stores and sequencers.

**The bank's batches are not too small.** We suspected that, because a coin in and out cost the bank 30 µs and the bare engine 20. But the bare engine also took 29 to 30 µs in some runs, with batches of 256, while other cores were busy.
We infer that the virtual cores share physical ones. Signing costs about the same for each output from 64 outputs up, and only verifying gains from more: 3.3 µs a coin in batches of 128, and 2.5 in batches of 512.

## Two designs

Both plan a swap before its read. A computing thread checks the terms, decodes and verifies the coins, asks `decide` what would follow if every key were absent, checks the locks, and encodes the claim.
The main thread sends the claim if the stores bear that out. Any other swap carries on as an ordinary task, and holds up no neighbour.

| Design | What crosses between threads |
|---|---|
| Tasks | Each swap's whole task, with its own read |
| Columns | A batch's points, look-ups and claims in shared lists, with one read |

We did not build a whole signer for each core. The marks that expose a rollback, and the fences of a recovery, must hold for the whole process.

### Three signers on eight cores

Wallet-shaped swaps on a quiet machine without IFMA, with real syncs and an archive, in six alternated rounds of 4 s. The last two rows also try shorter jobs, since [jobs are most of the tail](back-end.md).

| | Ceiling, thousands a second | Median | p99 at 15,700 a second, ms | Median |
|---|---|--:|---|--:|
| 4723a440 | 19.6, 21.1, 20.5, 20.7, 22.0, 18.7 | 20.6 | 38, 49, 38, 34, 45, 39 | 39 |
| Columns | 18.2, 22.2, 20.4, 20.0, 20.3, 21.5 | 20.4 | 44, 54, 40, 50, 50, 46 | 48 |
| And signing jobs of 96 outputs, not 256 | 20.8, 20.6, 19.5, 19.2, 20.2, 21.6 | 20.4 | 39, 41, 45, 51, 54, 31 | 43 |
| And jobs of 64, a third as much to verify, and convoys of 2 ms | | | 49, 48, 39, 56, 106, 41 | 48 |

At the ceiling the main threads fell from 33 to 21 µs a payment, and the computing threads rose from 229 to 238. The work had only moved.

Invoices save a whole wait for a thread, since their locks share the coins' job. We ran the old and new banks at the same moment on the same six busy cores, both overloaded, three times.
They took 998, 820 and 858 µs a payment before, and 1,048, 832 and 842 with columns. Their p99 was not measured.

### One signer with eight cores of its own

One-coin swaps in binary batches, on a busy Zen 4 with IFMA, in three alternated rounds of 3 s. The rest of the bank had four cores, and may have been the limit for the new designs.

| | Thousands a second | Main thread, µs a swap | Computing threads that it could feed |
|---|---|---|--:|
| Before | 66, 84, 70 | 12.6, 9.4, 13.5 | 3 |
| Tasks | 145, 76, 119 | 4.1, 6.1, 4.5 | 7 |
| Columns | 103, 104, 96 | 5.4, 4.1, 5.8 | 7 to 9 |

That is the case for bringing a fast path back. But two or three signers on the machine do the same with no second path, and neither design would feed 24 cores.

We expected columns to halve the cost of tasks, and they did not. What is left on the main thread is spread over the kernel, Borsh, the allocator and copies.
Our guess is that the cost lies in small allocations that pass between cores, since trivial functions that first touch a request stand out in the profile. The machine has no counters to confirm that.
The next step would be to keep requests and replies as bytes until a computing thread has them. By the profile, that would let the main thread feed about 10 to 13 cores.

## The engine

**Kept: signing in parts of 96 outputs.** One process changed the size between batches of 384, while eight such processes filled eight cores of a Zen 4. These are the ranges of four processes' medians, against parts of 128.

| Time to sign and audit | 96 | 64 | 32 | 16 |
|---|--:|--:|--:|--:|
| AVX2 | 0.97 to 0.98 | 0.97 to 0.99 | 0.99 | 1.01 to 1.04 |
| IFMA | 0.99 to 1.01 | 0.99 to 1.01 | 1.02 to 1.05 | 1.07 to 1.10 |

That is about 1% of a bank without IFMA, which no run of a bank could show. Auditing in parts of 128 or 64, not 512, gained nothing with AVX2 and lost up to 7% with IFMA.

These were only counted.

| Idea | Why not |
|---|---|
| Combs of six teeth, two tables, buckets, or digits in λ | Each comes to between 2,020 and 2,120 field products for k·B and r·B, against 2,090, with larger tables to read. |
| An audit of public values alone, in variable time | It has two full scalars for each output in place of one, which costs what it saves. |
| A Jacobi symbol before each square root of hash-to-curve | It would save about 0.1 µs of 20. |
| Fewer copies | They are 4% of the engine, and no caller has more than 0.8%. |

## What stands in the way

With one unit of code generation, three quarters of the engine's time is vector arithmetic. A coin takes it 20 µs alone with IFMA, against 9 for its count of products at the multiplier's peak.
If two virtual cores share one multiplier, as the 30 µs suggests, a full machine already keeps that about 60% busy.

Without IFMA the computing threads are 62% of a wallet-shaped payment, and the main threads 9%. So a bank in which everything else was free would clear only 1.6 times as many.
Twice the payments on those cores needs less arithmetic, and the only large savings that we know give up the audit or the proofs.
