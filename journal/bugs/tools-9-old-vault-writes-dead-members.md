# tools-9: `bundles` from an old vault cut the gateways off

**Found by** a tester of the operator's tools (a model), who restored a vault from before every sequencer was replaced.

**How it showed.** `bundles` said "up to date", with no warning. Its bundles listed only removed nodes, and gateways that restarted on them found no bank.

**Cause.** Any node's metrics counted as having heard the bank, though they said nothing of the members.

**Fix.** A node's metrics now list the ids that it knows to be revoked. If no sequencer answers and the vault lists one of those, the command refuses. It cannot refuse whenever no
sequencer answers, since bundles are needed to rebuild a bank that is down. In that case it now says that the members may be old.

**Cost.** One more label, which grows by an id for each removed node.

**Test.** `crates/tallow/tests/operating/old_folders.rs`.
