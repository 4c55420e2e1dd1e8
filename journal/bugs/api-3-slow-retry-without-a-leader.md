# api-3: without a leader, a retry that took over 100 ms was never answered

**Found by** a tester of the public API (a model).

**How it showed.** With two zones lost, the retry, status and restore of a swap of 1,000 coins, or of any swap on slow stores, got 503 in 40 of 40 tries.

**Cause.** In an outage the gateway took any operation that had been at its signer for longer than usual for one that waited for the leader. It
cancelled it, to make room, and began it again later. "Usual" followed the operations that were answered, so it fell to 10 ms and stayed there.

**Fix.** The gateway no longer guesses. A signer knows which of its tasks wait for the leader. Once that has been silent for a second, it gives those back
at once, as `Doubt::NoLeader`, and the gateway rests them until the outage ends. Whatever stays at the signer is making progress, and is left alone. For the
same reason a gateway that is cut off no longer gives its 503 after 3 s to a request that a signer is still working on for the first time.

The first idea was a limit that grows with each try. It answers the slow retry only after several rests of seconds, and does nothing for
[record-3](record-3-retry-behind-the-backlog.md). It remains for one case: while a range has no store, a signer cannot tell a read that is stuck from one
that is slow. We first let such operations leave their window while they had their longer time. Signers then held over 4,000 of them, where the rule exists to
keep the backlog at the gateway, so they stay in it.

We also let windows grow on what is given back. A tester (a model) saw that the test of the backlog no longer reached that path. Once it did, signers held more than its bound, so
windows now learn nothing from those answers.

**Cost.** Signers check the backlog of an outage at a window for each round trip, once in 2, 4, 6... s, where it was a window a tick. While a range has no store, a
retry can wait 2 s for room, and one that needs over 2 s is still not answered. A payment sets one more flag at its signer.

**Tests.** `crates/roles/gateway/tests/gateway/outages.rs` and `crates/roles/signer/tests/machine/outages.rs`.
