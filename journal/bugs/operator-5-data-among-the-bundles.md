# operator-5: the manual's own `rsync --delete` erased the records

**Found by** a tester of the operator's tools (a model), who wrote `data = "~/tallow-data"`.

**How it showed.** The bank ran, with its data in `/etc/tallow/~/tallow-data`. The next copy of the bundles erased every log and store in all three
zones, and confirmed spends cleared again after the recovery.

**Cause.** A relative path starts from the folder of bundles. Only `tallow dev` needs that, and nothing checked where a path led.

**Fix.** The operator's computer can judge a relative path, but only the machine can judge an absolute one. So there are three guards.

- `check` and `init` refuse a relative path that does not begin with `..`, and any that leads into `/etc/tallow`. These mistakes are kept apart from
  the plan's others, since a bank that has one must still start, and `status`, `recover` and the treasury must still read its plan.
- `format` and a node's start refuse to *begin* a log or a store's records among the bundles, after following links. `format` does so before it uses the permit.
- Every command that ends in a copy of the bundles passes `Inquiry::begin`. It refuses such a plan, and also any running node that says, in its
  metrics, that its data is there. That covers absolute paths in old banks, and an operator who mends the plan and forgets the data.

The third guard makes a circle: no new bundles until the data is moved, and a node finds its data by its bundle. A link breaks it, one machine at
a time. A node resolves the link when it starts, so the copy that then removes it does no harm.

To expand `~` was not chosen. It would move the data of a bank that has such a path to an empty folder, in all zones at once.

**Cost.** Plans with such paths are refused, and the project's own test of `tallow start` had one. An old bank must move its data before it changes
keys or machines. A node that is down or out of reach cannot report, and nothing can stop an `rsync` that follows no command.

**Tests.** `crates/tallow/tests/operating/data_folders.rs`.
