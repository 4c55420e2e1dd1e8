# shop-7: with distant signers no list of keysets is current

**Found by** a tester of the wallet (a model).

**How it showed.** With signers 350 ms away each way, payments cleared, but `/v1/keysets` and `/v1/time` were never `current`. No scan ended, and a wallet that
had begun one could not pay. No release has it.

**Cause.** A page waited 250 ms for a signer's confirmation, however long the round trip was.

**Fix.** It waits up to 5 s while a ready signer is answering pings. A signer that is silent for 500 ms is down, so no estimate of the round trip is needed.

**Cost.** In the first half second after all signers fall silent, a page is held until they are judged down.

**Test.** `distant_signers_confirm_the_keysets_and_the_time_and_silent_ones_are_not_waited_for`, in `crates/roles/gateway/tests/gateway/slow_gateway.rs`.
