# inkblot-1: a test took a note of damage for a new base

**Found by** CI, once, in `the_newest_keysets_clear_while_an_older_one_gets_a_503_also_across_restarts`. The bank was right, and the test is fixed.

**Cause.** The test hides both copies of a piece, and asserts that no base is written until the restore is whole. It compared two listings of `bases/`. A scrub that happened to run meanwhile found the copies missing,
and left its `.damaged` notes in that folder, as it should.

**Fix.** The test compares the bases alone. It also writes those notes itself, so every run shows that they do not hinder the restore once the copies are back.
