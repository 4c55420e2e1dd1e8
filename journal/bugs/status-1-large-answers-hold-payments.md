# status-1: a flood of large status queries holds payments for seconds

**Found by** `bench/one_client.py --kinds unread-large-replies`, at its first run on [rooms](../rooms.md). No release has it.

**How it showed.** Payments' p99 was 1.7 to 3.4 s, where 0.4.0 had 80 and 100 ms in the same minutes. The trace put 28 ms of a median payment on the way to its signer and back, against 6. The generator's
connections carry 30 ms of traffic, so the rest was its own backlog.

**Cause.** 0.4.0 gave a signer one full query at a time. Rooms allowed one *more than the signer held*, so several answers of a megabyte stood on the link, and in the gateway's turn.

**What failed.** We first blamed the 250 ms that a stage may queue unseen, and cut that to 20 for status. p99 stayed at 2 s: the signer is quick, and the queue stands after it.

**Fix.** The gateway keeps the limit again, since only it knows what is on its way. Unlike 0.4.0 it leaves out each query's first four coins, so polls of single coins are not limited. On a quiet machine p99 was then 25, 24 and 25 ms, beside 0.4.0's 42, 21 and 21.

**Cost.** A gateway thread has about 1,000 coins of bulk queries at each signer at once, as in 0.4.0.

**Test.** `a_signer_has_one_full_status_query_at_a_time_and_any_number_of_small_ones`, in `crates/roles/gateway/tests/gateway/admission.rs`.
