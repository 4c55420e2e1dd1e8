# api-9: locks gave 10001 to witnesses that the manual said would open them

**Found by** a tester of the public API (a model).

**How it showed.** A lock without refund keys, past its locktime, refused the witnesses `x` and `null`. And 683 coins locked 2 of 3, each with two good signatures, were
refused where 682 cleared.

**Cause.** The witness was parsed before the lock was looked at. And a request may call for only 4,096 signature checks, which no page said.

**Fix.** A witness that cannot be read is now a wrong one that shows nothing, so the lock decides. It is not recorded, since wallets parse the witnesses in a status.

**Cost.** A locked coin's witness is parsed once more. Before the locktime, an unreadable witness gets a 503 like any other wrong one.

**Test.** `a_witness_that_cannot_be_read_is_only_a_wrong_one`, in `crates/core/cashu/tests/lock.rs`.

## The limit

A witness does not say which key made which signature, and BIP-340 hashes the key into the challenge, so each pair may have to be tried. The largest request has 98,000 pairs. If its last
witness is wrong it can be sent again for nothing.

**What failed.** First the limit was only put in the manual. Then a request past it was checked in one pass, which took the signatures to be in the order of their keys. That left good witnesses
refused, and made four more bugs: [latch-1](latch-1-the-wallet-appends-its-signature.md), latch-2, [hasp-1 and hasp-2](hasp-1-the-order-of-signatures-again.md).

**Fix.** There is no limit, and no rule on order. A lock's verdict depends on its own bytes alone. What protects others was there already: the gateway weighs such a request by its pairs and gives it a
slow lane, which [had to be its own](bolt-5-the-largest-locks-shut-the-large-lane.md), and the signer checks its locks in turns at low priority.

**What we guessed wrongly.** We twice kept the limit because the worst request would cost seven times as much. But checks in key order cannot be batched, and these can. It had never been timed.

**Cost.** 1,000 coins of 12 keys and 7 signatures, on signers with two threads and a very busy machine, in alternating runs. Each figure is one run's median, in ms.

| | In key order | No limit |
|---|--:|--:|
| That request | 1,108, 1,400 | 1,691, 1,900, 2,191 |
| A swap of 1 coin, beside four clients that repeat it | 11.4, 11.5 | 11.8, 11.6, 10.7 |
| A swap of 100 coins, beside them | 34, 37 | 27, 21, 17 |

Signers without the batch engine were not timed, and would pay the whole seven times. A wallet checks a stranger's token without batches too: up to 98 checks a coin, where it was 42.

**Tests.** `a_full_request_of_coins_that_are_locked_two_of_three_passes`, `a_large_request_of_large_locks_passes_with_its_signatures_in_any_order` and `no_lock_calls_for_more_checks_than_it_declares_or_than_98`.
