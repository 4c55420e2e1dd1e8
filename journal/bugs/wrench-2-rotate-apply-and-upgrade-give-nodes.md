# wrench-2: commands gave the nodes a revoked access key

**Found by** a tester of the operator's commands (a model).

**How it showed.** One folder replaced the bucket's access key. `rotate seed`, `apply` or `upgrade` from an older folder then gave the nodes the
revoked one, and a bank with `at_risk` stopped.

**Cause.** The archive's fingerprint omits the credentials. A key was tried only by `apply` and `bundles`, and only if that folder's own bundles lacked it.

**Fix.** The check that all those commands share reads the archive's end, and refuses on a 401 or 403. `upgrade` does so with the bundles' key.

**Turned down.** Refusing on any error. A bucket that is down would then hold up `revoke`, and the `apply` that lifts `at_risk`.

**Cost.** Up to three calls to the bucket for each command, or their timeout. An old key still passes while the bucket is down, or no leader answers.

**Test.** `no_command_gives_the_nodes_an_access_key_that_the_bucket_refuses`
