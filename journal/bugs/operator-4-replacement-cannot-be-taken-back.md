# operator-4: an interrupted replacement could not be taken back

**Found by** a tester of the operator's tools (a model), who gave up on a new machine after the sequencers had been swapped.

**How it showed.** With the old plan, `apply` stalled at 0%. The old process ran on under its revoked id, and once restarted it died with
"this log belongs to node 1".

**Cause.** The log knows a node by its id, and a machine knows it by name. The name got a new id, and neither the process nor the data folder
followed. A store that had been unlisted had the same fault.

**Fix.** A node that finds a higher id in its bundle restarts itself, as a signer does for a new seed. That is in the node and not in `tallow start`,
so it holds under systemd too. A sequencer or store that finds the data of a removed node of its own bank moves it into `removed-ID/` and starts
empty. "Removed" is a lower id that the bundle no longer lists. The node's own list of revoked ids will not do, since a node is cut off just
when it is revoked, and may never hear of it. Any other id is still an error. The files that name their owner are moved last, so an interrupted
start comes to the same place again.

**Cost.** The old files stay until an operator deletes them. They may be the last copy of something, and no node can know.

**Test.** `a_replacement_can_be_taken_back_after_the_old_nodes_were_removed`, in `crates/tallow/tests/operating/interrupted_changes.rs`.
