# Reviewing the batch signer

The engine holds the bank's keys and is the only `unsafe` code that we ship. So all of `crates/core/engine`, and the bank's side of
`crates/core/curve`, was read line by line apart from its writing, and then tested. A model made this review, as a model wrote the code.
It is not an outside audit.

It found no way to leak a key, release a wrong signature, pass a forged coin or refuse an honest one. Nor can a client cause a
false `Fault` or a panic.

## The arguments

| Question | Finding |
|---|---|
| Are the weights distinct and not zero? | Yes. Two weights first differ at some power of two, and there modulo 4, since the next terms are at least two places higher. Their difference has a norm below n. |
| How many are there? | [Since changed](cost-of-a-coin.md#weights-with-fewer-terms). As reviewed, 66^10 = 2^60.4 for the audit and 24^25 = 2^114.6 for coins. Each term comes from 32 random bits, which favours a weight by under 2 parts in 10 million. |
| May the engine draw its own seed? | Yes, and it is safer than a caller's seed. It is drawn after the points are fixed, and no result depends on it, so the simulator stays repeatable. |
| Does the audit catch whatever leaks a key? | It derives r afresh, recomputes e and s, and compares the bytes. Every hashed point must be canonical and on the curve. C_, R1, R2 and A each have a weight of their own. |
| Does padding weaken it? | No. A spare lane repeats the last item or key, scalar and point alike, and is tested on its own. A key at two addresses is tested twice. |
| Does padding help a forger? | No. A short lane repeats its last coin under further weights. Fix all but one of them, and at most one value of that one passes. |
| Can a client force an exceptional case? | Only in the combination of coins, whose sum starts from the public key A: it can send C = 4A. Every coin of that call is then tested exactly, so no verdict changes. In a product it depends on the scalar alone, and in the audit on a secret shift. |
| Can one go unnoticed? | No. An affine addition inverts its zero, and a Jacobian Z stays zero until it is inverted or tested. |
| Can a limb overflow on IFMA? | No. A loose product is below 2^56 a limb. The longest sum is 13 products, in doubling, and `carry` takes 2^62. |
| On nine limbs of 29 bits? | No. A column is below 2^62, and each factor of a 32-bit product fits. The bias is 2^49 a limb and 2^44 at the top, against 2^37 and 2^43 for 16 products. |
| On four full words? | No. After a second carry or borrow, the correction cannot carry again. The inverse stays below 27p in five words. |
| Do the halves of a scalar fit? | Yes. Both are odd and below 2.6·2^128, and the comb takes 2^130. |
| Is each `unsafe` sound? | Yes. The fields of a vector and of its proof are private to one module, in which only `detect` makes either from nothing. The casts are between plain integers. |

## The experiments

All ran on a busy Zen 5 virtual machine with rustc 1.95, in release builds.

| Experiment | Result |
|---|---|
| `leakage` example, 60,000 samples, on all five back ends | \|t\| is at most 2.9, where 4.5 would show a leak. The control gave 535. With 20,000 samples they were 2.7 and 215. |
| `taint` example under Valgrind, on AVX2 and portable, with 1, 9 and 140 items | No address depends on a key or a nonce. The control's address, branch and freed block are all reported. |
| . branches that depend on a secret | The zero test before an inversion, and each test of the `Option` that follows from it. The audit's Z and verdict. The verdicts on coins. In `add`, the range and curve checks of its own products. |
| . secrets in freed memory | None after `prove` or `audit`, and only the lanes' verdicts after `verify`. For `add`, see below. |
| Deepest call, by `tests/stack.rs` | 30 KB, in verifying on AVX-512F. It is 23 KB in the test profile. `Engine::STACK_BYTES` covers both. |
| Both crates' tests for aarch64, under QEMU | All 34 pass. That needed rustc 1.94 with `push_mut` switched on, since we had no 1.95 library for Arm. |

The tests had two gaps, each shown by a broken engine that passed all of the engine's tests on the portable field. In one, C_ and R2
shared a weight. In the other, the combination of coins never held, which gives right verdicts at up to twice the exact test's cost.
`tests/combinations.rs` catches both. It also checks the weights against big integers, faults at each boundary of a block, a forgery
at each place of uneven lanes, and coins that meet the running sum.

## What it found

These describe the engine as it was reviewed.

- **`add` freed its products unwiped.** Only wallets and the load generator call it. But r·G links a coin to its output.
- **A faulty signer gets more than one try.** Its service restarts it after 500 ms. Each try needs two wrong points in one lane and
  ends the process, so even a century of them passes with probability 2^-27.
- **Forgeries can double the cost of verifying**, against the exact test, when a batch is just large enough to be combined. By the
  engine's own cost model, one forgery for each key triples the portable back end's cost against an honest batch.
- **The self-test never saw the audit refuse.** A build whose audit always passed would have started.
- **The audit's shifts outlive a call**, and are freed unwiped. They protect a key only from a client that cannot read memory.

**The guard starts after parsing.** It proves that C_ = k·B for the point B that it is handed. If a fault flipped the sign of the
square root, B would be the negative of what the client sent, and every check would pass. No key would leak, since the nonce
follows the point. But the output would be recorded under the wrong key and the client would get a useless signature. So the signer
encodes each parsed point again and compares it with the request.

The same fault in hash-to-curve needs no guard: a wrong Y fails verification, and the task starts again before it refuses.

## Not covered

- Valgrind cannot run AVX-512, so for those two back ends there are only the shared source and the timings.
- Nothing was timed on Arm or Intel, and QEMU says nothing of constant time. Run both examples again for each compiler and processor.
- Vector registers are not wiped. Power and frequency side channels were not looked at.
- A fault in hashing a point to its record key would look a coin up in the wrong place. Nothing short of doing all work twice guards
  every such step, so signers need memory with error correction.
