# leads-1: images from before new certificates shut out everyone who remembers

**Found by** a tester who followed up leads (a model).

**How it shows.** The sequencers' machines booted from images that were older than `rotate certificates`. A running store and signer knew of 20 later
spends, and all 20 coins cleared again. Commands said only that their certificate was refused.

**Cause.** Marks travel only over links that the present authorities allow. An image takes the bundle back with the log, so the roll call takes those
who remember for silent, and makes do with two replicas.

**Fix.** Restored machines have no marker, so the bank is [held](../vouching.md) whoever is shut out. A command that is refused now also says that the
machines may be old, and to copy `machines/` to them. The nodes that remember are then heard.

**Cost.** None beyond the hold's.

**Test.** `images_from_before_new_certificates_do_not_shut_out_the_nodes_that_remember`, in `crates/tallow/tests/operating/rollbacks.rs`, on real
processes.
