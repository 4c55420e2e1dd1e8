# lever-3: After a restore at new addresses, a store that loses its disk or is added never joins

**Found by** a tester of the operator's tools (a model). It is **open**, and this is that tester's report.

**Rank:** 3. **Needs:** one fault

**Promise:** docs/operating.md, of a lost disk: "Copy the machine's bundles and start it. It refills from the other zones" (D3, O10, K23).

## Steps

Restore at new addresses by steps 1 to 5. Empty one store's disk and start it. With `--add`, add stores by `apply` instead.

## Got

The store dials only the lost region's addresses, and stays at position 0 for the 45 s that the script waits. `apply` ends with "no progress". So each disk failure costs a replica.

The script showed it in 2 of 2 runs, at ba67b18d.

## Cause

An empty store begins with the genesis view, and crates/roles/store/src/directory.rs:74 prefers that view's address to the bundle's for the same id. `routes` hid this until step 5's `apply` emptied it (server/setup/src/folder.rs, `routes`). Replacing a whole machine works, since its sequencer has a new id. Emptied sequencers and signers rejoined.

## Control

After a restore at the same addresses, it refills.

## A fix to try

Prefer the bundle's address until a leader has confirmed the view.

## Test

`known-bugs/lever-3.py`.
