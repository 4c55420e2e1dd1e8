# sift-2: the vault's view brought back a node that had been removed

- **Found by** a tester of recovery's fixes (a model), on real processes.
- **How it showed.** A signer was added, the seed rotated, and the signer removed. With the newest vault beside an older `admin/`, and nodes on older backups, `recover` added it again, and its revoked certificate worked.
- **Cause.** The fix of reel-2 took the vault's view, which is as of the last new seed, without the vault's roster, which shows later removals.
- **Fix.** Whenever `recover` takes that view, it takes the later of the two rosters, as `tallow bundles` does. One call returns both.
- **Considered.** Merging the rosters always. A recovery can set a roster's version back, so an old vault's could then pass for the later.
- **Cost.** A vault whose roster cannot be read is left out whole, with the same warning as for its mark.
- **Test.** `a_node_that_was_removed_after_the_vaults_view_is_not_added_again`.
