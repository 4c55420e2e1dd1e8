# lever-2, lever-17: a vault from before a change of members cannot restore

**Found by** a tester of the operator's tools (a model).

**How it showed.** After two machines were replaced, or a store was added to each zone, no command could restore a sound archive from the vault's last backup.

**Cause.** A restore needs the archived members, and the vault learnt of members only from a sequencer.

**Fix.** Without a leader, `bundles` takes the members from the archive, and says which to add to `bank.toml`. Each case therefore has one more step. In lever-17 the operator adds the three stores. In lever-2 the operator restarts the nodes that ran before the plan had the new addresses; without that it still stalls.

**Cost.** While the bank and its bucket are both down, `bundles` waits for the bucket to fail.

**Test.** `a_vault_from_before_a_change_of_members_learns_of_them_from_the_archive`.
