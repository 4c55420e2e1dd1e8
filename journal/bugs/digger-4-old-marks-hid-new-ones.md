# digger-4: old marks of the log's end hid the new ones

- **Found by** a tester (a model) of the fix of [ebb-7](ebb-7-the-logs-end-vanished-unseen.md), who moved the archive to a copy with all of `ends/` and part of `log/`.
- **How it showed.** When that bucket later lost the log's last objects, a restore did not notice, and freed 10 of 10 spent coins.
- **Cause.** A mark had its object's number, and a restore reads the highest. A leader writes a lost end again in fewer objects, so old marks stayed on top.
- **Fix.** A mark takes a number above every earlier one, and is written only if its entry is later too. Each new leader reads the last mark once.
- **Test.** `the_marks_of_an_end_that_was_lost_hide_no_later_loss`.
