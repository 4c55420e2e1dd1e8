# field-19: a forked Python child hangs if another thread was in a call

**Found by** a tester who tried cases from public reports (a model), on the packages of 0.7.0.

**How it showed.** The child's `balance()` and `close()` never returned.

**Cause.** The check of the process id came after a mutex, which the child had inherited in its locked state.

**Fix.** The binding compares the process id before it takes the mutex.

**Cost.** None.

**Test.** `test_a_child_that_is_forked_during_another_threads_call_gets_busy`.
