# gusset-2: a recovery never ends if its source is a store that the donor has removed

**Found by** a tester of recovery (a model).

**How it showed.** Take the steps of [gusset-1](gusset-1-a-removed-node-is-a-member-again.md) with a second store of zone a in place of the signer. The last `recover` gives up after 30 s, with
"no progress while a-store2 takes the records of c-store", and the bank stays stopped. Its hint, `--without c-store`, would give up the only copy of the spend.

**Cause.** The leading history lists a-store2, so it was its ranges' source. Zone c had saved its revocation, and refused its connections.

**Fix.** Among the replicas that could equally be a range's source, one whose removal a running node remembers comes last. That costs nothing.

**Not covered.** By reading, such a store is still the source if it is fuller than every peer. `--without` that store ended the stall above.

**Test.** `a_store_that_the_input_copy_has_removed_reads_nothing_that_its_peers_can_read`.
