# ledge-1: just after `rotate seed`, a list called a dead keyset active

**Found by** a tester of the core (a model). 0.3.0 has it too.

**How it shows.** Straight after `rotate seed`, 13 of 18 wallets got 12002 for the active keyset of a list that was not marked `current: false`. Two got it again from the list that they fetched after that refusal. It lasted up to
60 ms. The refusal is true, and nothing is lost, but a wallet that fetches the list only once more fails that payment.

**Cause.** A new seed retires every keyset at once, without the overlap of an ordinary rotation. A list counts as current for 100 ms after any ready signer's pong, and an idle signer can be 250 ms behind the leader.

**Fixes that were weighed, and not built.**

- *A gateway that passes on a 12002 asks that signer again before its next list.* That would pass the test, but a gateway's threads share nothing, and the wallet may ask another thread or gateway.
- *`rotate seed` waits 350 ms before it exits.* Wallets do not wait for that command.
- *A signer holds a 12002 until the change is 350 ms old.* Every list that is fetched afterwards would then be new or marked. This looks right, but it adds a timer to the path of refusals.

**Fix.** A request for `/v1/keysets` or `/v1/keys` waits until a signer has caught up with the leader, as it would before a refusal, and until the gateway
has a catalogue of that edition. One such round is under way on a gateway thread at a time, and it serves every request that came before it began. No timer
is involved. A list that no leader confirms is marked `current: false`, after the same waits as before.

**Cost.** These two calls gain a round trip to the leader and its quorum, or two if they just miss a round. During an election they wait for it. It was not timed.

**Tests.** `a_list_that_is_fetched_after_a_refusal_does_not_call_the_dead_keyset_active` and `a_list_has_every_change_from_before_its_request_and_requests_share_the_wait`.
