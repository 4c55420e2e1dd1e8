# keep-1: after a restore of the vault, `recover` did not know that the newest node was removed

- **Found by** a tester of the operator's tools (a model), on real processes.
- **How it showed.** The node with the highest id was removed, and then every disk and `admin/` were lost. `recover` refused that store's backup as "not removed", and 25 of 40 spends cleared again under an unknown loss. A removed signer was listed again.
- **Cause.** A node that the roster lacks counted as removed only if the roster had a higher id among its members.
- **Fix.** It counts as removed up to the highest id that the roster has ever had, which that file already keeps.
- **Cost.** None.
- **Test.** `the_newest_node_stays_removed_though_only_the_vaults_roster_shows_it`.
