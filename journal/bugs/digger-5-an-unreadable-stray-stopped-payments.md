# digger-5: a stray that could not be read stopped payments at the next change of leader

- **Found by** a tester (a model) of the fix of [ebb-14](ebb-14-a-stray-name-moved-the-log.md), with a 403 for `log/999999/999/999`.
- **How it showed.** At `at_risk = 0` no payment cleared. The alarm named the object.
- **Cause.** The search for the log's end stopped at any object that it could not read, however far beyond a gap that lay.
- **Fix.** It waits only for one that follows the last sound object without a gap, that is among more than 16 bad ones in a row, or that has no sound object below it.
- **Tests.** `a_stray_name_beyond_the_log_is_not_its_end`, and `no_unreadable_object_that_may_be_the_banks_is_taken_for_a_stray`.
