# api-8: one gateway refused a keyset that another had listed

**Found by** a tester of the public API (a model), and by one who checked a record of requests ([record-2](record-2-active-keyset-refused.md)).

**How it showed.** A client saw a new keyset listed at one gateway, and asked another for its keys. For 36 of 60 new keysets it got a final 12001.

**Cause.** The gateway knew that a refusal needs word from after the request, and took a ready signer's pong for that word. But a pong repeats the
signer's own view, which it polls for every 250 ms.

**Fix.** For a keyset that it lacks, the gateway asks a signer to restore an output of that keyset. A signer catches up with the leader before
it says "unknown" or "archived", so the gateway needs no rule of its own, and no new message. After any other answer a catalogue is about to bring the keyset,
and one that does so ends the wait at any time. The first version asked for a status, which [cannot tell an archived keyset](door-2-archived-keys-hang.md).

We did not make pings wait for the leader. They judge a signer's health, and must be answered when there is none.

**Cost.** A request for an unknown keyset takes a place in the restore lane and a round trip to the leader, and can be shed.

**Test.** `a_keyset_that_our_signers_have_yet_to_hear_of_is_not_refused`, in `crates/roles/gateway/tests/gateway/final_answers.rs`.
