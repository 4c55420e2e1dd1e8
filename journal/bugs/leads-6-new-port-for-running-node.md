# leads-6: `apply` took new ports for running stores

**Found by** a tester who followed up the others' leads (a model).

**How it showed.** `apply` exited with 0. Payments cleared over the connections that were open, while `status` showed every store as down. As
those connections broke, the bank stopped.

**Cause.** The log took a new address at once, but a node binds its port only when it starts.

**Fix.** `apply` asks each store or signer that is to move, at both addresses. If it answers only at the old one, `apply` refuses before it changes
anything, and gives the two ways on: a new name, or a stop first. A flat refusal, as for a sequencer, would have ended two things that work: to
correct the address of a new node that was never reached, and to give a running one a host name that leads to the same port.

**Cost.** Two more surveys, only when an address changes. A node that the operator cannot reach counts as stopped.

**Test.** `a_node_changes_its_port_only_while_it_is_stopped`, in `crates/tallow/tests/operating/interrupted_changes.rs`.
