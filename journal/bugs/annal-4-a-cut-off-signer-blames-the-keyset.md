# annal-4: a signer with no leader answered `early` by its old view

**Found by** a tester who checked a record of clients' requests (a model).

**How it showed.** A zone that was cut off said `early` for a keyset that had since started, for a coin that had since expired, and for the retry of a redemption that had committed. The manual gives such a zone `unavailable`.

**Cause.** A signer caught up with the leader before a refusal, but not before a 503 that names a keyset's state.

**Fix.** It catches up before both, which deletes that case. `frozen` had the same fault.

**Cost.** A spend of a frozen keyset now takes a read index.

**Test.** `a_signer_without_a_leader_blames_no_state_of_a_keyset`.
