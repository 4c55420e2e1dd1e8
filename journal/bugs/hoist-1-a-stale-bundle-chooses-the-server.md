# hoist-1: a stale bundle chose the server of an upgraded bank's archive

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** Under 0.5.0, at `at_risk = 0`, copy the bucket to a second server and change only `endpoint`, while one sequencer is down. Leave its bundle as it is, against step 1 of the changelog. Stop every node, install 0.6.0, and let that one lead first.
  The log then names the old server, and five nodes raise an alarm. `verify-archive` passes on the new server, and a restore from there lost 20 of 20 later spends.
- **Cause.** The name that 0.5.0 logged leaves the server out, so it fits both. The first leader replaces it with its own.
- **Why 0.6.0 left it.** The log is the same whether the lone bundle is the old one or the first copy of a new one. Only `bank.toml` knows. Three ways were weighed, and none was built:
  - If only a command names the server, both count until then, with no alarm.
  - If neither counts until then, an upgrade stops every bank that has `at_risk` and S3.
  - The place that is further ahead is that of the last leader of 0.5.0, which may be the stale one too.
- **Fix.** Since 0.7.0 each bundle has a stamp, which says that it was written from `bank.toml` after the days of 0.5.0. A sequencer without one uses its archive only if the log names that in full. Otherwise it writes nothing, and its alarm says to run `tallow bundles`.
  A bundle that holds the very program that runs counts as stamped, since `tallow upgrade` has just had it copied. So a live upgrade needs no further step.
- **Not chosen.** To refuse every start without a stamp. The bundles of 0.6.0 have none either, though its log names the server, so that would stop every upgrade.
- **Cost.** If a bank of 0.5.0 with S3 is upgraded by a restart, it archives nothing until its bundles are written again.
- **Test.** `no_commit_counts_on_a_server_that_release_0_5_0_left`.
