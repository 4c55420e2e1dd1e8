# treasury-16: `payouts --after N` past the end of the feed exits with 1, not 3

**Found by** a tester of the treasury (a model).

**How it showed.** The one sign of a bank that has gone back had the status of a passing local error.

**Cause.** The bank answers 200, and the command's own check was a plain error.

**Fix.** That check is a refusal.

**Cost.** None.

**Test.** `a_feed_has_one_item_a_line_by_any_rules_and_a_number_past_its_end_is_refused`, which failed before.
