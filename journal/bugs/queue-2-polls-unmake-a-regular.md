# queue-2: a merchant that has paid twice is evicted after 30 polls or one refusal

**Found by** a tester of the gateway's queues (a model), in a fix of [load-5](load-5-crowds-shut-out-merchants.md).

**How it showed.** The manual says that an idle connection that has paid more than once outlasts the others. Beside 2,000 silent phones, on a thread with 1,024 files, all 20 merchants that had paid twice and
polled 30 times lost their connections. So did all that had paid twice and been handed a spent coin.

**Cause.** A balance of over 80 KiB stood in for a count of payments, and every poll and refusal uses credit up. The tests had neither.

**Fix.** Each client's record counts its payments. A retry does not count. In the tester's script, none that had paid twice then lost its connection.

**Cost.** A client that has paid twice stays a regular whatever it does next. That matters only while it is idle, and a network that hoards such connections still loses them first.

**Test.** `a_client_that_has_paid_twice_stays_a_regular_through_polls_and_refusals`, in `crates/roles/gateway/tests/gateway/regulars.rs`.
