# ebb-4: a move to a half-copied bucket showed as complete

- **Found by** a tester (a model), who stopped a copy of the bucket before `rows-1/`, and moved the archive there.
- **How it showed.** `status` called the new place complete, so the old one was deleted. A restore then freed 20 of 20 spent coins.
- **Cause.** A base counted by its name, and nothing looked at its pieces until the next scrub.
- **Fix.** Before `apply` or `--without archive` writes its first object in a place, it lists the log and every piece there, and leaves a note of whatever lacks an object. The place is then incomplete, so [the old one stays in use](../moving-the-archive.md) until the stores have uploaded what is missing.
- **Cost.** Those listings take about one call for each thousand objects of a copy. An empty place needs none.
- **The same in the log.** Another tester (a model) left holes in the copy of the log, as steward-4. The same listing finds those.
- **Not covered.** An object that is listed and cut short is found only by a scrub or `verify-archive`.
- **Test.** `a_place_that_a_copy_has_half_filled_is_incomplete_from_the_move_on`.
