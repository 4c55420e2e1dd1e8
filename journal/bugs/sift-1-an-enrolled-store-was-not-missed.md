# sift-1: a store that was only enrolled in the chosen copy was not named as missed

- **Found by** a tester of recovery's fixes (a model), on real processes.
- **How it showed.** The machines were backed up while `apply` waited for a new one. That store joined, took 40 spends, and was replaced. After every disk was lost, `recover` never named it, took `--accept-loss 0`, and all 40 cleared again.
- **Cause.** The fix of reel-1 counted the copy's members, and ids above its last. An enrolled node is neither.
- **Fix.** One rule, `may_join_after`, now says who can have joined since a view, both for the nodes to add and for the stores that are missed.
- **Cost.** A store whose enrolment was called off in the lost history is named too, since nothing shows that it never ran. The amount must then be above 0, and cover `unrecorded`.
- **Test.** `a_store_that_was_only_enrolled_in_the_chosen_copy_is_missed_once_it_has_left`.
