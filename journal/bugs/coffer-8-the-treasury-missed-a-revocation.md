# coffer-8, lever-15: a treasury that was kept apart missed a revocation

**Found by** a tester of the operator's tools (a model).

**How it showed.** `revoke` named a `successors.json` that it had written nowhere. `rotate feed-key` made a `feeds/` that knew only the stolen key.

**Cause.** The file went only into folders that were there, and a rotation filled it from the folder's last view.

**Fix.** Without those folders the file goes beside `bank.toml`, and `revoke` prints its path. A rotation takes the keys from the log.

**Test.** `a_treasury_that_is_kept_apart_gets_the_key_of_a_revocation`
