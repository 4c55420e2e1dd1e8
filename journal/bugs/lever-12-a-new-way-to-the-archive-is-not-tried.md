# lever-10, lever-12: a new way to the archive is not tried

**Found by** a tester of the operator's tools (a model).

**How it showed.** A wrong endpoint or access key reached the nodes, and stopped a bank with `at_risk` (lever-12). The steps for a lost archive made no new folder (lever-10).

**Cause.** The archive was tried only if its URL or key changed, and only while a leader committed.

**Fix.** It is also tried if the server, region or access key changes, and always with `--without archive`, which the case of lever-10 now gives to `bundles`.

**Cost.** None.

**Test.** `a_new_access_key_for_the_same_archive_is_tried_before_any_node_gets_it`, `payments_stop_at_the_limit_and_go_on_in_another_bucket_if_the_first_is_gone`.
