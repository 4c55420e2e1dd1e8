# disks-2: `status` counted on a store that no signer could reach

**Found by** a tester of the stores (a model), who gave a store a new address, let `apply` give up waiting for it, and then started it.

**How it showed.** `status` exited with 0. With a second store stopped it still said that the bank would survive losing the third zone, and then no payment cleared.

**Cause.** Since the fix of tools-1, the log keeps a store's old address until `apply` has seen it at the new one. Nodes dial the log's address, and `status` dials that of
`bank.toml`. It never compared the two.

**Fix.** A store or signer that answers at another address than the log's is `DEGRADED`, with the advice to run `apply`, and no zone's survival rests on it.

To compare every address would have been wrong. After `tallow dev --port` all nodes have moved, sequencers too, and find each other by their bundles' routes for good.
So the check is off when a sequencer's address differs, which `apply` could not mend.

**Cost.** `status` gives 1 until that second `apply`, even if every other node has restarted on a bundle that knows the new address.

**Test.** `a_store_is_not_counted_on_until_its_new_address_is_listed`, in `crates/tallow/tests/operating/interrupted_changes.rs`.
