# hoist-1: a stale bundle chose the server of an upgraded bank's archive (open)

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** Under 0.5.0, at `at_risk = 0`, copy the bucket to a second server and change only `endpoint`, while one sequencer is down. Leave its bundle as it is, against step 1 of the changelog. Stop every node, install 0.6.0, and let that one lead first.
  The log then names the old server, and five nodes raise an alarm. `verify-archive` passes on the new server, and a restore from there lost 20 of 20 later spends.
- **Cause.** The name that 0.5.0 logged leaves the server out, so it fits both. The first leader replaces it with its own.
- **Fix.** None yet.
