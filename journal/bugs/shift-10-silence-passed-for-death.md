# shift-10, relic-17: a node that the operator could not reach passed for dead

**Found by** a tester of the operator's tools (a model).

**How it showed.** `upgrade` switched under a running gateway whose metrics port was shut, and payments stopped for 34 s. `rotate certificates` cut
off signers to which the operator had no route.

**Cause.** Both judged by the operator's own computer alone.

**Fix.** Each node's metrics list the members that call it. Both commands take a node for down only if nobody hears it.

**Cost.** The commands must reach the metrics port of every node that runs.

**Test.** `a_node_that_its_peers_hear_is_not_taken_for_down`
