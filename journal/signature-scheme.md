# The signature scheme and the protocol

## The problem

Our first estimate priced a blind signature at about a millisecond. At 50,000 payments a second that is 50 cores for one output
each, and 250 for the five outputs that a stock wallet asks for. A retry storm triples it. So the scheme decides the size
of the bank, and we measured the candidates before designing anything else. Two other needs narrowed the choice: a retry
must return the same bytes, and we wanted to test against wallets that we had not written.

## What we measured

Median µs on one core of an AMD Zen 5, cryptography only. The method and the other rows are in
[experiments/signing](../experiments/signing/README.md).

| Scheme | Verify an input | Sign an output | Cores for 50,000 payments a second, 1 in and 2 out |
|---|--:|--:|--:|
| RSA-2048, `blind-rsa-signatures` | 47 | 1,215 | 124 |
| RSA-2048, aws-lc | 14 | 225 | 23 |
| RSA-3072, aws-lc | 30 | 642 | 66 |
| BLS12-381, verified by pairing | 872 | 120 | 56 |
| BLS12-381, verified with the key | 122 | 120 | 18 |
| Blind Diffie-Hellman, ristretto255 | 38 | 78 | 10 |
| Blind Diffie-Hellman, secp256k1, `cashu` crate | 59 | 97 | 13 |
| The same, `secp256k1` crate | 35 | 90 | 11 |
| The same, with each proof checked | 35 | 194 | 21 |
| The same, checked, in batches on AVX-512 IFMA | 3.6 | 12 | 1.4 |

That millisecond is RSA in pure Rust. The last row compares implementations and not schemes: no other scheme was
batched across lanes.

## The choice

Blind Diffie-Hellman on secp256k1, in the form that Cashu specifies.

On library code speed does not decide it. ristretto255 is a little faster, and once proofs are checked the best RSA-2048
is level. What decides it is that Cashu is an open protocol with three independent wallets. Every feature can be tried
with a client that does not share our mistakes. Its scheme also has what the design needs:

- The signature and its NUT-12 proof are a function of key and output. The bank records the spend and never the reply,
  and any signer can produce the reply again.
- A coin's signature is 33 bytes, against 256 for RSA-2048.
- Batches can share vector lanes even when every item has a different key. See [the batch signer](batch-signer.md).

## What it costs

- **Only the key's holder can verify a coin.** With RSA or BLS a gateway could drop forged coins without a secret. Here
  they reach a signer. A payee can still check a coin offline, if the payer passes on the proof and the blinding factor.
- **A deterministic proof is fragile.** If a fault changes the challenge once, the client's retry gets a second response
  with the same nonce, and the two give the key. The prototype recovered a key from one injected fault. A random nonce
  would close this for nothing, but a retry would then get different bytes, which the second promise forbids. So every proof is
  checked before release, and signing costs twice as much.
- **The bank multiplies any point by its key.** By calculation, a month of chained queries at one a millisecond lowers a
  key from 128 bits of security to about 113. Epochs cap the chain.
- It is not safe against a quantum computer. Nor is any scheme above.

## What we could not reuse

The obvious library is the `cashu` crate. It multiplies by the key with `mul_tweak`, which took 3.7 µs for the key 3 and
21 µs for a random key. It also compares a coin with the right answer byte by byte, and the right answer is itself a
valid coin. Bank keys therefore go through `crates/core/curve`, which uses the `secp256k1` crate's ECDH and key generation,
both constant-time.
