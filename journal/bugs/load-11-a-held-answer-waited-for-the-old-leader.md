# load-11: an answer that waits for the archive outwaited a failover by 100 ms

**Found by** a model that ran `tallow-sim 0..48 --load failed-zone`. Five of the 26 seeds that strike the leader took 217 to 223 ms for one payment, where the bound allows 165. CI's own seeds passed by luck.

**Wrong guess.** The extra 100 ms looked like a second round of the election. Seed 2's trace has one election, and every payment but one cleared 15 ms after it.

**Cause.** The trial pays with the treasury's notes, whose answers [wait for the archive](../../crates/roles/signer/src/link/outside.rs). The signer asked the dead leader, and asked again only after 200 ms,
although it had known the new leader for half of that. Answers to the core system had always waited so. The fix of novice-3 added issues, and so showed it to the trial.

**Fix.** A question counts as asked only while the leader that got it leads, as claims and read indexes do.

**Test.** `a_new_leader_is_asked_about_the_archive_at_once`, which fails without the fix. Those 48 seeds now pass.
