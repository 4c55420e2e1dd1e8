# relic-13: "Nothing is lost" rested on one copy that nobody had read

**Found by** a tester of the admitted limits (a model).

**How it showed.** After a power cut two stores had empty disks, and the third a flipped bit that its scrub had not reached. `recover` said
"Nothing is lost". The next run stated a loss.

**Cause.** A store calls its slots complete until it meets damage.

**Fix.** Once payments clear again, a recovery without a loss has one replica of each range recounted against the books, if any range has one copy or
any store refills. A failure makes it exit with 1. If the recount takes over 30 s, the verdict says that it is unchecked, and to keep every backup.

The recount could have come before the generation begins, but payments would then wait for hours in a large bank. Unread damage gives no wrong answer,
and former logs and withdrawn runs outlast it, so only the verdict needs to wait.

**Cost.** Up to 30 s more for the command, one audit entry, and a recount.

**Test.** `the_only_copy_of_a_range_is_recounted_before_it_is_believed`.
