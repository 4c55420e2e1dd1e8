# ledger-2: after an upgrade, the audit of a sound bank says that the books differ

**Found by** a tester of the treasury's fixes (a model), before any release had it. A second tester (a model) found it too, as vouch-2.

**How it showed.** On 0.3.0: a melt, its acknowledgement, and a restart of one sequencer. After the upgrade every audit failed, until a higher number was
acknowledged.

**Cause.** The fix of [treasury-18](treasury-18-an-acknowledgement-outlives-its-history.md) made an acknowledgement keep its payouts, and gave that effect to
the entries of earlier releases too. A node whose checkpoint was after such an entry had dropped them, and one that replayed it kept them. The encoding was
the same, so the change looked safe. But what an entry does is as much a part of the format as its bytes.

**Fix.** The old step, now called `Forget`, does exactly what it did. The new rule belongs to a new kind at the end of the enum, which is all that signers write.

**Cost.** One more kind of step, for ever. 0.3.0 cannot read a log that has one. An acknowledgement that 0.3.0 recorded keeps nothing, so treasury-18's fix
begins with the first one after the upgrade.

**Test.** `the_acknowledgements_of_earlier_releases_replay_to_their_checkpoints` starts from the old bytes.
