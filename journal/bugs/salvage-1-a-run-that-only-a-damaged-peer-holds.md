# salvage-1: a recovery loses a run that a damaged peer still holds

**Open.**

- **Found by** reading the code, while [operator-6](operator-6-one-missing-run-erased-all.md) was fixed.
- **How it shows.** Every store of a range lacks a run, not all the same one, and no log reaches back to its start. `recover` states a loss. Once that
  is accepted, the spends in the source's missing run are forgotten and their coins can be spent again, though a peer holds those records.
- **Cause.** Each slot has one source, and a store copies only from a peer that is complete. A run spans many slots, so no peer is.
- **The fix to try.** Copy from incomplete peers of the same history too. Adding a record twice changes nothing, so the union is safe.
- **Test.** `a_source_that_lacks_a_run_gets_it_from_a_peer_that_lacks_another`, expected to fail. It first makes the peer the source, to show that the
  records are there. The rig's log names the source, so `recover` itself does not run.
