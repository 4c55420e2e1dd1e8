# purse-2: the feed vouched for what a restored shop of 0.6.0 had guessed

**Found by** a tester of the upgrade (a model), whose random shop was restored under 0.6.0, upgraded, and compared with what its payers had sent.

**How it showed.** An order of 5,000 was paid with 5,010. Its `paid` event had `excess` 0 and `fee` 0.

**Cause.** Releases up to 0.6.0 stored a fee that only the lost copy knew as 0. That was read as a known fee, and a known fee was taken to mean that the event's amount came from the token.

**Fix.** An event that a copy learnt of now says in its row that its fee is known. Without that, a fee of 0 is given as `null`, and so is the `excess`.

**Cost.** A few old events whose fee truly was 0 say `null` too. Nothing in their rows tells them apart.

**Test.** `a_fee_that_release_0_6_0_guessed_is_unknown`.
