# field-11: a leader that alone could not reach the bucket kept the lead

- **Found by** a tester who gave each zone its own way to the bucket (a model).
- **How it showed.** With the leader's way cut, 27 payments cleared in 45 s and nothing was archived. The core system got no answer. A follower in the same plight said, wrongly, that the core system waits.
- **Cause.** A leader handed over only while `at_risk` held a commit. It then chose any follower, so a bucket that was down for all moved the lead every 3 s.
- **Fix.** A leader that is stuck says so in its hellos. Its followers try the bucket, and it hands over only to one whose trial has passed. [The design](../leading-where-the-archive-works.md) has the options.
- **Tests.** `the_lead_goes_straight_to_the_one_sequencer_that_reaches_the_bucket_and_stays_there`, and the others in `archive_relief.rs`. Each simulated run with an archive ends with the leader's zone cut off from the bucket.
