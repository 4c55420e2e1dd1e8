# cellar-2: a move began a second archive in a bare mount point

- **Found by** a tester of the archive (a model).
- **How it showed.** One sequencer had not mounted the new share. `apply` and `status` exited with 0, that leader archived to its own disk, and a restore from the share lost its spends.
- **Cause.** During a move any leader could begin an empty place, so two leaders began two.
- **Fix.** `apply` writes the first object, also when a running bank gains an archive. A node that sees none raises its alarm, and `apply` waits for it by name. See [one archive at a time](../one-archive-at-a-time.md).
- **Cost.** The operator's computer must have the share mounted. If it has only the mount point, no node takes the place up, and under `at_risk` payments wait until `bundles --without archive` is run with the share.
- **Test.** `a_move_can_be_called_off_after_a_leader_has_found_the_new_place_empty_or_full`. The tester's script needs `apply` to end with 0, which it no longer does. In a copy that goes on regardless, no coin cleared twice.
