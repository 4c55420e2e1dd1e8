# The batch signer

## The problem

On the `secp256k1` crate a one-coin payment costs 272 µs of curve arithmetic here: hash to the curve, verify, parse, sign,
and check the proof. At 300,000 payments a second that is 82 cores, and the target allows 24 for the whole bank. The
prototype in [experiments/signing](../experiments/signing/README.md) was more than ten times faster on AVX-512 IFMA, but
it was not fit to hold keys. It wiped nothing, its safe functions ran AVX-512 without declaring it, and it had fault
injection woven into the signing code.

## Result

Median µs an item on one core of an Intel Xeon (family 6, model 207, virtual, with other work running), rustc 1.95, from
`cargo run --release -p tallow-curve --example speed`. Two runs agreed within 1%, or 0.1 µs.

| | Library | IFMA, batch of 1 | 2 | 8 | 16 | 64 |
|---|--:|--:|--:|--:|--:|--:|
| Hash to the curve | 9.2 | 9.2 | 6.7 | 3.3 | 2.6 | 2.0 |
| Verify a coin | 34.7 | 34.7 | 22.7 | 5.7 | 4.9 | 4.3 |
| Parse a point | 4.5 | 4.4 | 4.4 | 1.1 | 0.7 | 0.6 |
| Sign and audit | 223.5 | 222.7 | 83.4 | 22.7 | 20.5 | 18.5 |
| **One-coin payment** | **272** | **271** | **117** | **33** | **29** | **25** |
| Wallet: blind | 45.5 | 45.5 | 11.5 | 2.9 | 2.1 | 1.5 |
| Wallet: unblind | 37.7 | 37.7 | 22.8 | 5.8 | 4.9 | 4.3 |
| Wallet: verify a proof | 109.1 | 108.4 | 53.4 | 13.8 | 12.9 | 12.2 |

The design assumed 16 µs a payment, from a Zen 5. This processor needs 25, so 300,000 payments a second take 7.6 cores.
Nearly all of the difference is the machine: here the prototype takes 6.0 µs to hash and verify and 18.4 to sign,
parsing included, against our 6.3 and 19.1, which pay for wiping and a stricter audit.

The prototype's claim that one item costs no more on the engine than on the library does not hold here: it took 54 µs to
hash and verify one coin, against 44. A lone item therefore goes to the library. That gives up about 55 µs on a lone
signature, which the engine would do faster.

## What changed from the prototype

**The compiler checks the processor features.** The prototype forced inlining, which stable Rust does not allow together
with `target_feature`, so its field code was safe in name only. We expected the sound form, with the attribute on every
function and inlining left as a hint, to be slower. In the disassembly both point formulas are still free of calls. What
is left of `unsafe` is the entry from a value that proves the features, two casts and an empty `asm!`.

**The engine knows nothing of signatures.** `crates/ifma` multiplies and adds lists of points. The hashes, the response
and the rule for release are written once in `crates/core/curve`. Tests inject faults by wrapping the arithmetic, so the
signing path has no test-only branch.

**Recoding needs no arithmetic modulo the order.** The digits are never zero, so both halves of a split scalar must be
odd. The prototype halved the scalar with `k256` first. Forcing the parity of the two lattice coordinates does the same,
and the halves still fit in 130 bits. That removed a dependency, and the need to store a second form of each key.

**The audit had two gaps.** The prototype had already rejected a cheaper check that reuses the table of B_, because a
wrong entry can confirm itself (38 of 2,000,000 times). But the check that it kept reuses the table of the generator in
the same way. With one entry negated, 20,000 trials gave 613 wrong commitments, and that check confirmed 4. Each would
give away a key. A flipped bit would not do this, since it leaves the curve; a wrong address or sign would. The audit now
computes its product λ times too small and multiplies by λ afterwards, so the same wrong entry gives a different error.
It confirmed none. Our first version of this experiment used one key and found no gap: whether the two scalars can share
a digit depends on the key.

The other gap: the nonce was derived twice from one cached HMAC state. Damage to that state would give a valid proof with
different bytes. The audit now starts from the key.

**The stack is wiped, not each variable.** Digits and projective points are spilled where no destructor reaches, and the
library takes keys by value. So `Backend` overwrites the stack after each call, which is about 1% of signing. A test
reads the stack back. With no wipe it finds the key or a coin's right signature; with 32 KB it finds 14 KB of
residue; with 64 KB nothing. We wipe 128 KB. Registers are not wiped, and neither is the stack after making a key or a
BIP-340 signature.

## Looking for more speed

Point additions are 38% of sign and audit, doublings 21%, the other field work about 13%, SHA-256 8%, table look-ups 5% and
copying 3%. The first three are straight runs of vector arithmetic, so only doing fewer operations can help much.

| Idea | Result |
|---|---|
| Fill the 15 KB tables in place and stop returning them | 18.4 to 18.1 µs in four alternating pairs of runs. Kept. |
| Reduce the two products of each Y together | By instruction count the negation costs what the reduction saves. Not built. |
| Audit with a 64-bit challenge in place of e | By count 39 fewer additions of about 320, some 5%. It would no longer be the check that wallets make. Not built. |

## Evidence

- Both back ends give the same bytes through a coin's whole life, at batch sizes up to 69. The IFMA side is also run with
  no library behind it, or an engine that gave up on everything would pass.
- Of 4,288 scalars chosen for regular digits, the engine gives up on two and is wrong on none. A test signs and verifies
  with both, through the library.
- Nine kinds of fault are injected into one signature of a batch, on both back ends, and none is released.
- Once, the property tests ran at length and passed: 40,000 batches through every engine operation, 4,000 through a
  coin's life, and 18,000 faults on each back end (`PROPTEST_CASES` of 40,000 for the engine and 2,000 for the rest).
- Fixed against fresh keys, 200,000 samples (`--example leakage`): |t| was at most 1.0 for signing and verifying on both
  back ends, and 8,845 for the control, `mul_tweak`. This is evidence and not proof.

On a processor without IFMA the engine's tests have nothing to run, and pass. Building for other architectures was tried
only by switching the `cfg` conditions off.
