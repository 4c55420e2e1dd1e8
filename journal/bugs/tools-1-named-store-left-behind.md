# tools-1: a store with a name of its own was left behind on a replaced machine

**Found by** a tester of the operator's tools (a model), who moved all three machines to new hardware as the manual says.

**How it showed.** `apply` exited with 0, with nothing copied to the named stores. The manual's next step deleted the only copies of half the records.

**Cause.** A node is known by name, and a given name does not follow its machine's. So the store kept its id, and the log only took a new address, which led to an
empty disk. A named signer kept its certificate on the discarded machine.

**Fix.** `apply` refuses a node whose address changes while its bundle lies under another machine, and says to rename it. The log knows no machines, so that
evidence is missing in a folder that was just restored from a vault. The guard that rests on the bank is therefore in the procedure: a store's new address is listed only
once the store answers there, up to date and with all that it owns. Until then the address differs from the plan, so a second run waits too.

The fix of leads-6 had closed this only while the old store ran, and its advice to stop the node led straight into it.

**Cost.** A store's change of port now needs it to be running at the new one before `apply` ends. Named nodes must be renamed with their machine.

**Tests.** `a_named_node_does_not_move_with_its_machine_dead_or_alive`, in `crates/tallow/tests/operating/interrupted_changes.rs`, and
`a_stores_new_address_is_listed_only_once_it_holds_its_records_there`, in the store's cases.
