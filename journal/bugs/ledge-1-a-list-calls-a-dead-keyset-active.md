# ledge-1: just after `rotate seed`, a list calls a dead keyset active (open)

**Found by** a tester of the core (a model). 0.3.0 has it too.

**How it shows.** Straight after `rotate seed`, 13 of 18 wallets got 12002 for the active keyset of a list that was not marked `current: false`. Two got it again from the list that they fetched after that refusal. It lasted up to
60 ms. The refusal is true, and nothing is lost, but a wallet that fetches the list only once more fails that payment.

**Cause.** A new seed retires every keyset at once, without the overlap of an ordinary rotation. A list counts as current for 100 ms after any ready signer's pong, and an idle signer can be 250 ms behind the leader.

**It is open.** We weighed three fixes, and built none.

- *A gateway that passes on a 12002 asks that signer again before its next list.* That would pass the test, but a gateway's threads share nothing, and the wallet may ask another thread or gateway.
- *`rotate seed` waits 350 ms before it exits.* Wallets do not wait for that command.
- *A signer holds a 12002 until the change is 350 ms old.* Every list that is fetched afterwards would then be new or marked. This looks right, but it adds a timer to the path of refusals.

**Test.** `a_list_that_is_fetched_after_a_refusal_does_not_call_the_dead_keyset_active`, in `crates/roles/gateway/tests/gateway/final_answers.rs`, is expected to fail.
