# relic-12, tape-5: a mark under a revoked key counted for too little, or too much

**Found by** two testers (models), one of the admitted bugs and one of the core.

**Symptom.** After `revoke`, a bank that had gone back replaced the core system's mark in silence, and a payout was never paid (relic-12). And a signer that had just restarted
took the thief's forged mark for evidence, which stopped the bank (tape-5).

**Cause.** A mark under a revoked key was compared only by its generation. Which keys are revoked was read from the signer's view, which after a start is the bank's first.

**Fix.** Such a mark is compared with the outline of the leader's log. If that lacks it, and no accepted loss covers it, its caller alone is refused. A mark is evidence at once only under a key that cannot
be revoked, since the signer has no later seed. Any other waits for the leader's view. Keeping the latest key on the signer's disk would not have covered an empty disk, or a zone that was cut off.

**Cost.** Each reply about the feeds carries the outline, of up to 16 kB. In a bank that has rotated its seed, a mark under an earlier key is taken in only while there is a leader.

**What remains.** Before `revoke`, the thief's marks are as good as the bank's.

**Tests.** `a_mark_that_the_log_lacks_is_not_replaced_even_if_its_key_is_revoked` and `a_mark_under_a_revoked_key_is_no_evidence_and_one_under_a_later_key_is`.
