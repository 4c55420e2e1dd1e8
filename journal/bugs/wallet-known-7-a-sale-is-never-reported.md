# wallet-known-7: a sale is paid, and never reported with status 0

**Found by** the project's own work, which listed it as a limit. A tester (a model) then showed it on real processes.

**How it shows.** `receive` was killed after it had printed its result and saved that it had. The next run gave 5, which says not to ship again.

**Cause.** A process cannot save and exit in one step. Saving later would report some sales twice, which is worse. Only a separate acknowledgement by
the caller could close it.

**No fix exists.** Let the last write of a run that gives 0 be W. A run that is killed just after W leaves the same folder and the same bank as one that exits. The next run must give 5 after the one, or it reports
a sale twice, and so gives 5 after the other. The manual has the recipe: with `--invoice`, take 0 and 5 alike as paid, and keep your own record of what is shipped.

**Test.** `a_sale_is_reported_once_though_its_command_is_killed_as_it_exits`, in `crates/tallow/tests/payments/shortfalls.rs`, is marked as expected
to fail. A preloaded library kills the command as it exits, so it needs no race.
