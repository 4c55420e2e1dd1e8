# treasury-15: `tallow issue --uncollected` shows no mark

**Found by** a tester of the treasury (a model).

**How it showed.** It believed a restored bank, and printed a spent token as uncollected.

**Cause.** It made its own client, and its author forgot the guard.

**Fix.** A command can no longer get a client except through the mark: see [treasury-7](treasury-7-payouts-are-printed-before-their-mark.md). It now also asks status by keyset,
so a plain twin that is spent cannot make it forget a live token.

**Cost.** Up to two marks for each token.

**Test.** `uncollected_tokens_that_no_mark_covers_are_not_printed`, which failed before.
