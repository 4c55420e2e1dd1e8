# ebb-3: a region that was lost during a move of the archive lost spends

- **Found by** a tester (a model), who held up the bases of the new place, paid, and erased every disk.
- **How it showed.** The old place lacked the 20 later spends, and the new one the 20 earlier ones. Either restore let 20 spent coins clear again, at `at_risk = 0`.
- **Cause.** Commits counted on the new place before it had bases, and the old one got no more of the log.
- **Fix.** The leader writes both places, and counts on the old one until the new one is complete. [Moving the archive](../moving-the-archive.md) has the options and the costs. `recover` says which place has every spend.
- **Tests.** `archive_filling.rs` in `tallow-sequencer`, and `a_region_that_is_lost_while_the_new_place_lacks_its_bases_loses_no_spend` on real processes.
