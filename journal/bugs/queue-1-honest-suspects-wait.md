# queue-1: one large honest swap holds every other suspect for over 10 s

**Found by** a tester of the gateway's queues (a model). Commit 9448be76, a fix of [load-4](load-4-forgeries-hold-slow-signers.md), made it. No release has it.

**How it showed.** A bank on four cores cleared all of 450 mixed payments a second. A shop that had been handed two spent coins swapped 1,000 good ones. Tills at other addresses, which had
also been handed two spent coins, then waited up to 12.8 s to swap one good coin, and 7 of 25 got a 503. There was no flood.

**Cause.** Suspects were held to 1/32 of payments' work whenever a signer had lately kept a payment for 2 ms, which is so on any busy bank. The large swap overdrew the allowance that they all
share, and only 64,000 units of payments could repay it. Meanwhile the lane finished nothing, so its room shrank and it shed.

**What failed.** We forgave the overdraft at every tick. On the gateway's rig that mended the tester's case. But honest suspects that were a tenth of the payments were still shed, by signers with
two thirds of their time to spare. So the overdraft was only the sharpest form of the fault: the lane holds honest clients too, and a cap on it caps them. Forgiveness would also let a flood start ten of the largest swaps a second.
We did not try charging only for spends that fail: a wallet that retries an unpaid mint fails as a forger does.

**Fix.** The rule is undone. Suspects keep to their share only while payments wait at the gateway, and otherwise use what is free. Debtors' place in the last line and that line's rest went too, as they did not help
alone. The line stays for long heads. In the tester's script the slowest till then took 0.03 s.

**Cost.** load-4 is open again in full: on two slow cores a flood of forgeries holds payments for 5 s.

**Tests.** `crates/roles/gateway/tests/gateway/honest_suspects.rs` has both cases. The first passed on the faulty build until its payments came in bursts, and then failed.
