# clients-6: a damaged copy answers for the true token

**Found by** a tester of the clients (a model).

**How it showed.** A damaged token gave 4. The whole one then gave 3 without being sent, and 0 at the next run.

**Cause.** Both have one deal, and the open one's swap must be answered first.

**Fix.** After a 10001 the command gives its order again, which starts anew if the coins differ.

**Cost.** None.

**Test.** `a_damaged_copy_that_is_in_doubt_does_not_refuse_the_true_token`.
