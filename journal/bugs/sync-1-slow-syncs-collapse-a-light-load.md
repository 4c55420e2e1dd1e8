# sync-1: syncs of 200 ms collapsed a lightly loaded bank

**Found by** a stress test (a model). Release 0.4.0 has it.

**How it showed.** With both followers' syncs at 200 ms, 2 to 30% of 2,000 payments a second cleared, and the rest got 503s. In the simulator 9 to 18% cleared at 200 to 280 ms, and 2% at 1 s.

**Cause.** A gateway's window took any round trip over 250 ms for a queue, and a commit waits for up to two syncs. Windows shrank to two payments.

**Fix.** [Signers say how much they can take](../rooms.md), and the leader tells them how much of a commit's time is syncs and distance.

**Cost.** Under overload the queue behind a slow leader is three floors longer. A sync that turns slow holds new payments at the gateway until the first slow commit ends.

**Test.** `tallow-sim 0..16 --load long-syncs`, of which all 16 failed before. `it_follows_slow_syncs_up_and_down_and_holds_as_the_rounds_fill` and
`it_loses_nothing_to_a_peer_that_has_become_slower_and_not_fuller` pin the two halves, and `bench/lossy.py --loss 0 --sync 1000` shows it on real processes.
