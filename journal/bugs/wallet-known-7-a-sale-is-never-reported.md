# wallet-known-7: a sale is paid, and never reported with status 0

**Found by** the project's own work, which listed it as a limit. A tester (a model) then showed it on real processes.

**How it shows.** `receive` was killed after it had printed its result and saved that it had. The next run gave 5, which says not to ship again.

**Cause.** A process cannot save and exit in one step. Saving later would report some sales twice, which is worse. Only a separate acknowledgement by
the caller could close it.

**It is open.** No fix has been tried.

**Test.** `a_sale_is_reported_once_though_its_command_is_killed_as_it_exits`, in `crates/tallow/tests/payments/shortfalls.rs`, is marked as expected
to fail. A preloaded library kills the command as it exits, so it needs no race.
