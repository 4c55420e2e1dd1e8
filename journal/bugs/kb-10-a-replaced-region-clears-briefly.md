# kb-10: a replaced region clears until it reaches the bucket (open)

- **Found by** a reader (a model) of what the manual of 0.5.0 admits.
- **How it shows.** A resumed image, or a region that a restore has replaced, clears payments for about 250 ms, or for as long as it cannot reach the bucket.
- **Why no fix is possible.** Until the bucket answers, that region sees just what a sound bank sees. So either every bank waits for the bucket before each answer, or this one clears.
  The first is `at_risk = 0`, which stops payments with the bucket. `at_risk = N` limits the harm to N.
- **Test.** `a_region_clears_nothing_once_a_restore_has_taken_its_archive`, which is expected to fail.
