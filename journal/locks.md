# Locked coins

## The problem

A bearer coin cannot prove who spent it, because payer and payee both know its secret. Proof for a third party needs a
coin locked to a key (NUT-10, 11 and 14). Three of the bank's rules bear on how a lock is checked:

- A refusal is final, since a refused wallet throws its outputs away. A lock that opens later must not be refused now.
- Every signer must reach the same verdict, so no clock may be read.
- A payee trusts a lock offline. Any secret that a wallet shows as locked must not be spendable without the key.

## Why not the `cashu` crate

Version 0.18.3 reads the system clock. It also accepts, with no witness, a P2PK secret that lacks a nonce or has a
number in a tag: what fails to parse is a bearer coin. And it rejects a valid signature that comes with a junk one. So
the check is our own, in `crates/core/cashu/src/lock`.

## Time is not an input to the check

The obvious form takes the time, picks the paths that are open, and tests them. It then needs a second pass to tell
"not yet" from "never", and monotonicity is something to test for. Instead the check computes the first second at which
the witnesses open every lock, and the verdict compares that with log time. `Refused` cannot depend on time, and a
`NotYet` carries its second, so nothing is verified twice.

NUT-11 leaves the second of the locktime itself undefined. cashu-ts and Nutshell both keep the lock shut in it, and so
do we.

## Where the specification is silent or allows a choice

| Case | Outcome | Why |
|---|---|---|
| The secret starts with `[` and mentions P2PK or HTLC, but does not parse | refused | NUT-10 allows treating it as a bearer coin, which would let a payer show a damaged lock and then spend the coin. Case and `\u` escapes do not hide the name, since some wallet's parser may see through them. |
| The secret starts with `[` and mentions neither | plain | Version 0.1.0 refused these too, which burned any coin whose secret happened to start so, and failed other mints' test suites. No wallet shows such a coin as locked to a key. |
| A repeated field, or an array in place of an object | refused | Parsers disagree on which field wins. serde's derived code takes an array of fields unless stopped. |
| An unknown field or tag | ignored | Room for extensions. |
| A locktime that is not one string of digits, or is above 2^53 - 1 | permanent | NUT-11 says so of an invalid time. The bound is that of cashu-ts. |
| `["refund"]` with no key | nobody can take that path | Reading it as an absent tag would unlock the coin. |
| A hash lock's `["pubkeys"]` with no key | the preimage alone opens it | At first this path was shut too, which [let a payer cheat](bugs/ledger-3-a-lock-shut-to-its-payee-alone.md). |
| A key that is off the curve, in either path | refused | A payee finds out when it parses the secret. |
| A junk signature beside enough good ones | unlocked | Keys are counted, not strings. |

## SIG_ALL

We read the source of cashu-ts 4.13.0, Nutshell 0.21.0 and the `cashu` crate 0.18.3. All three sign the message in the
current specification: each input's secret and C, each output's amount and B_, then a melt's quote id. No older form is
accepted. The message does not cover an output's keyset. We spell points in lower case, so a client that signs over
upper-case hex is refused.

Only the first input carries a witness. Recording each input's own witness would break hash locks: a payee could put
first a coin of its own with the same terms, and the payer, watching the coin that it sent, would never see the
preimage. So every serial of a SIG_ALL spend records the first input's witness.

A third party can check a SIG_ALL witness only if given the whole request, since that is what was signed. Payments that
may be disputed should use the default flag.

## Bounding the work

A witness does not say which key made which signature. The limits of 1,024 bytes allow 14 keys and 7 signatures, so 98
checks a coin, or about five seconds for a request of 1,000 coins. A refused request spends nothing and can be sent
again. A limit for each coin small enough to fix that would forbid ordinary multisig. The limit was therefore put on the
request: keys times signatures, summed, at most 4,096. It refused good witnesses, and [has gone](bugs/api-9-locks-refuse-good-witnesses.md#the-limit).

On one busy core of an Intel Xeon, one run each:

| Request | Time |
|---|--:|
| 1,000 plain secrets | 8 µs |
| One coin with a payee's key and a refund key | 90 µs |
| The most work allowed | 202 ms |

The last figure was long for a signer that has small payments waiting. BIP-340 checks have [since been batched](cost-of-a-coin.md#locked-coins).

## Checks

The 20 example proofs and requests in NUT-11's test vectors each got the verdict that their text describes; that was a
one-off run, as they are not ours to commit. The committed tests include a model that predicts verdict and evidence from
who was asked to sign, and random damage to a secret that must never unlock it.

## A wrong key on a lock without refund keys

Nutshell's locks have a locktime and no refund keys, so after the locktime anyone may spend the coin. A thief's witness, or
that of a payee with the wrong key, is then "early" rather than wrong, and 0.1.0 answered 503. That kept the fourth promise to the
letter, but wallets retried it, and nobody was told that the key was wrong.

| Option | Verdict |
|---|---|
| Always 503 | True, and useless to a user for a day |
| Always 10001 | A copy of the request that is still inside the bank could commit just after the locktime, when the wallet has dropped its outputs |
| **10001 while the locktime is over ten minutes away** | Chosen. A request is held for a minute at most, and log time runs at most ten times as fast as real time. |

Log time alone is not enough, because it lags after an outage and then catches up, so the signer's clock must agree. A wrong
clock can only turn a refusal back into a 503. A wrong preimage, and text that is no signature at all, count as a wrong
witness. An empty witness does not: it is how a payer asks for the refund.

**That choice was wrong,** and 0.4.0 is back to "always 503". Nothing bounds how long a copy waits before a gateway reads it: [steady-2](bugs/steady-2-a-refused-swap-waits-in-a-gateways-socket.md).
