# wallet-known-7: a sale is paid, and never reported with status 0

**Found by** the project's own work, which listed it as a limit. A tester (a model) then showed it on real processes.

**How it shows.** `receive` was killed after it had printed its result and saved that it had. The next run gave 5, which says not to ship again.

**Cause.** A process cannot save and exit in one step. Saving later would report some sales twice, which is worse. Only a separate acknowledgement by
the caller could close it.

**Without an id, no fix exists.** Let the last write of a run that gives 0 be W. A run that is killed just after W leaves the same folder and the same bank as one that exits. The next run must give 5 after the one, or it reports
a sale twice, and so gives 5 after the other.

**Fix.** `receive --order ID` gives 0 for as long as that token has paid that order, so there is no last write to be killed after. Every recipe for shops uses it.
The list of unreported tokens, which gives a plain `receive` its one 0, is the command line's own, and the core knows nothing of it.

**Cost.** The caller ships once for each id, by its own record.

**Test.** `a_sale_is_reported_though_its_command_is_killed_as_it_exits`. A preloaded library kills the command as it exits, so it needs no race.
