# cairn-4: one unreadable old object stopped all payments, and any restore

- **Found by** a tester (a model), whose bucket answered 500 for the object of the log after which the older base was begun.
- **How it showed.** After a change of leader no payment cleared at `at_risk = 0`. `verify-archive` gave no verdict, and `recover` refused.
- **Cause.** Every look read the header of each base's object, and one error failed the look.
- **Fix.** Each read has its own outcome, by [one rule](../names-and-bad-objects.md). The next object repeats that header, so the base still counts. The log's first object, the one before its last, and the end of an earlier chain had the same fault.
- **Tests.** `a_restore_does_without_any_one_object_up_to_the_newest_base` and `the_bank_replaces_any_one_object_that_it_cannot_read` try every object in turn.
