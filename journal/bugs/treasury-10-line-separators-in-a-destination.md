# treasury-10: Unicode line separators in a destination break "one JSON object a line"

**Found by** a tester of the treasury (a model).

**How it showed.** A reader that splits lines by Unicode's rules failed at one customer's payout, and paid nobody after it.

**Cause.** U+2028 and U+2029 are not control characters, and JSON need not escape them. Payment ids had the same hole with U+0085.

**Fix.** Both feeds are printed by one function, which escapes those and the characters that turn text round. Refusing them in a destination would also refuse
the retry of a melt that 0.3.0 has paid, and would leave those already in the feed.

**Cost.** None. The JSON means the same.

**Test.** `a_feed_has_one_item_a_line_by_any_rules_and_a_number_past_its_end_is_refused`, which failed before.
