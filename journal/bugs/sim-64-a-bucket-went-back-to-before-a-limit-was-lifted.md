# sim-64: a bucket went back to before a limit was lifted

- **Found by** the simulator, with `64 --at-risk`: "node 3 serves, though every disk may be a backup". Later changes have reshuffled the seeds.
- **How it showed.** An operator lifted `at_risk`, the power failed everywhere, and the bucket went back to an object that still stated the limit. The archive vouched for the disks, and the bank restarted by itself.
- **Cause.** The judge went by the furthest object that the bucket had ever held. A sequencer can go only by what the bucket holds, and one that starts after the rollback cannot tell this history from one in which the limit was never lifted.
- **Fix.** The judge lets a bucket vouch that has gone back as a whole to such an object, until the archive has passed its old end. The product is unchanged: disks and bucket that go back together are among the cases that promises.md lists as undetectable.
- **Left open.** In this seed the sequencers had read the later objects before the bucket lost them, so they could have refused its word.
  A second reader found that the changed judge could hide a double spend in that case. **No test yet** shows it.
