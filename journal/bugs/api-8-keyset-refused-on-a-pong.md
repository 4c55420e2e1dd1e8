# api-8: one gateway refused a keyset that another had listed

**Found by** a tester of the public API (a model), and by one who checked a record of requests ([record-2](record-2-active-keyset-refused.md)).

**How it showed.** A client saw a new keyset listed at one gateway, and asked another for its keys. For 36 of 60 new keysets it got a final 12001.

**Cause.** The gateway knew that a refusal needs word from after the request, and took a ready signer's pong for that word. But a pong repeats the
signer's own view, which it polls for every 250 ms.

**Fix.** For a keyset that it lacks, the gateway asks a signer for the status of no coins in that keyset. A signer catches up with the leader before
it refuses that, so the gateway needs no rule of its own, and no new message. If the signer knows the keyset, its next pong brings a catalogue. If that
lacks it, it is archived. The pong must be that signer's, since another may still be behind. A catalogue that has the keyset ends the wait at any time.

We did not make pings wait for the leader. They judge a signer's health, and must be answered when there is none.

**Cost.** A request for an unknown keyset takes a place in the status lane and a round trip to the leader, and can be shed. If the signer dies between
its answer about an archived keyset and its pong, that request gets a 503 after 55 s.

**Test.** `a_keyset_that_our_signers_have_yet_to_hear_of_is_not_refused`, in `crates/gateway/tests/gateway/final_answers.rs`.
