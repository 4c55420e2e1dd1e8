# operator-1: a second run of `apply` removed the old signers before the new were up

**Found by** a tester of the operator's tools (a model), who interrupted the replacement of both signers' machines and ran it again.

**How it showed.** The second run revoked both old signers at once, said that the bank matched the plan, and exited with 0. Every payment got 503.

**Cause.** "New" meant "wanted, and not yet listed", and listing is the first step. So the second run had nobody to wait for. The same guard was
empty for a plan that only removes, which could take the last live signer while dead ones stayed listed. The second run also left out the
line that says which bundles to copy.

**Fix.** The guard reads the bank. An old signer or gateway goes once all that the plan has of its role in its zone are up. If it is dead
itself, one of those is enough, and if the plan has none there, one anywhere. The bundles to copy are those of added or moved nodes that do not answer.

The log does not say which nodes are new, and two guesses were dropped. "A higher id than the old node" makes a founder wait for other
founders. "Never fewer working nodes than before" blocks a replacement in one zone while another zone is down, as in store-4.

**Cost.** A running signer or gateway is not removed while another of its role in its zone is down: stop it, or remove both. A move to another zone
no longer waits for the new node, if a third works. The removal of a gateway needs the others' metrics ports, as a replacement always did.

**Tests.** `a_second_run_keeps_the_old_signers_and_gateways_until_the_new_are_up` and `the_last_live_signer_is_not_removed`, in
`crates/tallow/tests/operating/interrupted_changes.rs`.
