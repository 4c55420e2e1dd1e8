# reports-5: a store behind a narrow line never catches up

**Found by** a tester who checked earlier reports (a model).

**How it shows.** With its own zone's sequencer down and 10 Mbit/s to the others, a store received 75 MB in a minute and applied no entry. At 50
Mbit/s it was ready in 2 s.

**Cause.** A source that sends no whole span within the store's patience is abandoned, and what it had queued is thrown away as it arrives. The
patience doubles only up to 2.4 s.

**It is open.** No fix has been tried.

**Test.** `a_store_catches_up_from_another_zone_over_a_narrow_line`, in `crates/tallow/tests/operating/narrow_links.rs`, is marked as expected to
fail. It runs on real processes, with a smaller log and 100 kB a second for each connection. At ten times that it passes.
