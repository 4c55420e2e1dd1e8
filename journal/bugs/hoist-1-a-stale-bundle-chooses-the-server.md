# hoist-1: a stale bundle chose the server of an upgraded bank's archive (open)

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** Under 0.5.0, at `at_risk = 0`, copy the bucket to a second server and change only `endpoint`, while one sequencer is down. Leave its bundle as it is, against step 1 of the changelog. Stop every node, install 0.6.0, and let that one lead first.
  The log then names the old server, and five nodes raise an alarm. `verify-archive` passes on the new server, and a restore from there lost 20 of 20 later spends.
- **Cause.** The name that 0.5.0 logged leaves the server out, so it fits both. The first leader replaces it with its own.
- **Why it is open.** The log is the same whether the lone bundle is the old one or the first copy of a new one. Only `bank.toml` knows. Three ways were weighed, and none was built:
  - If only a command names the server, both count until then, with no alarm.
  - If neither counts until then, an upgrade stops every bank that has `at_risk` and S3.
  - The place that is further ahead is that of the last leader of 0.5.0, which may be the stale one too.
- **Test.** `no_commit_counts_on_a_server_that_release_0_5_0_left`, marked as expected to fail.
