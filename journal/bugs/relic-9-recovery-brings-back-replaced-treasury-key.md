# relic-9: a recovery brought back a replaced treasury key

**Found by** a tester of recovery (a model).

**How it showed.** The leading history had replaced the key. The operator's folder had followed a fork to a higher position. After `recover` the old key
issued money, and the new one did not. This is also the last part of kb-31, whose others were [relic-8](relic-8-one-word-vouches-for-a-later-restore.md)
and [close-1](close-1-a-paused-resume-mints.md).

**Cause.** A higher position passed for a later time, which means nothing across a fork.

**Fix.** The view records every replaced key of the treasury and the feeds. A recovery drops each key that any view has seen replaced. If the rest differ,
none works. That needs no order, so the signers' own memory of former keys is deleted. Terms and operators are not taken from a view that a donor
shows to be a fork's.

**Turned down.** Checking the folder's mark as a signer's is checked: a fork with a higher term passes. Intersecting the lists with no record: every
pooling after a rotation would leave no key. Recording under the old commands: nodes replay those from different checkpoints, and would differ.

**Cost.** Two commands in format 6, and 33 bytes of the view for each rotation. A rotation by 0.5.0 has no record, so a restore from before one now leaves no key
until `rotate treasury`, and says so.

**Tests.** `a_folder_that_has_followed_a_fork_undoes_nothing_of_the_lead`, `if_each_history_has_replaced_a_key_then_neither_new_one_works`. The test of roll-3
keeps its four cases, with the record in the place of the signer's memory.
