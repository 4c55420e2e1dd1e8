# A profile-guided build

## The problem

Outside the curve arithmetic, a bank's profile is flat. In release builds under load, no function of ours had over 1.4% of the time, and copies had 3 to 4%, spread over many callers.
A compiler that knows which branches are taken can gain a little in all of them at once. A prototype had gained 2 to 6%, but [our script had never run to its end](back-end.md#a-profile-guided-build).

**It gains about 5% at the ceiling, and is offered as [a separate command](../docs/performance.md#a-profile-guided-build).** Two other changes to the build showed no gain.

The machine was a 32-core AMD EPYC virtual machine without IFMA, which ran nothing else. The bank had 8 cores, real syncs and a file archive. The code was that of `adb2ad5f`.
The variants took turns in `bench/capacity.py`, in the opposite order in every second round, and the plain build made the load.

## Each change at the ceiling

These are overloads of 4 s, in thousands a second. In the run marked * the host withheld 41% of the time, and in six others 6 to 16%.

| Build | Status of five coins | One-coin | Wallet-shaped |
|---|---|---|---|
| Plain | 38.5*, 160, 178, 182 | 76, 91, 101, 98 | 22.5, 24.9, 29.0, 26.3 |
| Profile-guided | 157, 189, 192, 200 | 83, 90, 103, 93 | 22.9, 30.2, 31.9, 27.4 |
| `-Ctarget-cpu=x86-64-v3` | 124, 195, 181, 197 | 72, 85, 93, 98 | 23.9, 29.7, 31.5, 29.6 |
| Plain, and mimalloc never returns memory | 162, 156, 200, 206 | 85, 81, 98, 90 | 23.6, 22.3, 28.5, 31.7 |

All the ranges overlap, since the host's speed moves by more than any of these could gain. No variant should change the arithmetic, so the other roles' time as a share of the curve's, in the same run, is a steadier measure.

| All other CPU, % of the curve's | One-coin | Wallet-shaped |
|---|---|---|
| Plain | 120, 119, 117, 117 | 59, 57, 52, 54 |
| Profile-guided | 105, 107, 103, 109 | 52, 47, 45, 47 |
| `x86-64-v3` | 120, 114, 113, 112 | 55, 51, 51, 53 |
| Memory is never returned | 112, 115, 113, 113 | 51, 62, 50, 51 |

So the profile takes 10 to 15% off all but the curve, which is about 5% of a bank. That is an upper estimate, since a slower curve would look the same.

- **Newer instructions** may save 2% of a bank, but such a program does not start on an older processor. The engine, hashes, hex and TLS already choose their instructions as they run.
- **Keeping freed memory** may save as much, but it would break the stores' budgets for memory. Neither was kept.

## The build as it is offered

The build above left the arithmetic out of the profile by its functions' names. That misses a library's generic function with one of the engine's closures inside, so a [wrapper around the compiler](../bench/guided_rustc.sh) now takes the profile's flags away from those crates.
We timed that build again.

| | Plain | Profile-guided |
|---|---|---|
| Ceiling of status queries, thousands a second | 197, 189, 172 | **180**, 207, 198 |
| 5,000 one-coin payments a second: median, ms | 2.7, 2.7, 2.5 | 2.4, 2.3, 2.2 |
| CPU, µs a payment | 1,049, 1,066, 1,041 | 1,000, 962, 930 |
| 19,000 wallet-shaped: p99, ms | 23, 42, 31, 23 | **27**, 34, 24, 18 |
| CPU | 350, 364, 333, 358 | **361**, 350, **339**, 343 |
| 13,000 uneven: p99, ms | 46, 59, 47, 40 | 41, **60**, 46, **45** |
| CPU | 525, 510, 517, 513 | 501, 508, 505, 499 |

Bold runs are worse than their pair. Only the lightly loaded bank's gain in waits is outside the noise. The rate within 50 ms was not searched for.

**The engine's machine code is not the plain build's.** The last, whole-program step still sees the profile of other crates. The three vector kernels have the same number of conditional moves in both programs, but about 8 more conditional jumps than their 406 to 444.
All of the engine's functions have 10,365 such jumps, against 8,825. We take the new ones for the allocator and `Vec`, inlined because they are hot elsewhere, since no branch of the engine's own has a count. We did not confirm that.
The `leakage` example is another program, so it cannot test this one. The manual says so.

## Why it is not the default

It took 12 minutes on 32 cores, where a plain build beside it took 9, and it must run a bank. Its counts name functions by hashes that change with the compiler and the dependencies, so they cannot be stored in the repository.
The counting build uses thin link-time optimisation, given to the last crate alone. That takes about 4 minutes, and every function of the gateway still found its counts.
