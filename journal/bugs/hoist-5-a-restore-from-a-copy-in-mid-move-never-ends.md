# hoist-5: a restore from a copy that was taken during a move never ended

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** At `at_risk = 0`, begin a move with `apply` and copy no bundle. Copy the old bucket, lose every disk, and restore from the copy with `--skip-damaged-objects`. `recover` began one generation after another.
- **Cause.** No leader took up a copy that said it was being left, even one that this recovery had closed. Under `at_risk` nothing could then commit.
- **Fix.** Such a copy counts while the books show the move as unfinished. A place that 0.5.0 left shows none, so it stays refused.
- **Cost.** None.
- **Test.** `a_copy_of_an_archive_that_was_being_left_can_be_restored_on_an_operators_word`.
