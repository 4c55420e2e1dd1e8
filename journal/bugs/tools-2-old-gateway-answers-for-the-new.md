# tools-2: `apply` took an old gateway's answer for its successor's

**Found by** a tester of the operator's tools (a model), who renamed the gateways' machines and kept their addresses.

**How it showed.** `apply` revoked every gateway before a new one ran, and exited with 0.

**Cause.** Gateways take no calls from operators, so they are judged by a page on their metrics port, which does not say who wrote it.

**Fix.** `status`, by which `apply` judges, also reads the node's name from its metrics. A gateway in whose place another answers is down.

**Cost.** One more request to each gateway that answers.

**Test.** `a_gateway_is_not_removed_for_a_successor_at_its_own_address_until_that_runs`, in `crates/tallow/tests/operating/interrupted_changes.rs`.
