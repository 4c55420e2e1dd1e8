# digger-1: a second operator's folder ended a move before the new archive was complete

- **Found by** a tester (a model) of the fix of [ebb-3](ebb-3-a-move-split-the-spends.md).
- **How it showed.** During a move, `apply` from another folder wrote bundles that named only the new place. The leader took that up at once, and a restore from the old one freed 10 of 10 later spends, at `at_risk = 0`.
- **Cause.** The rule lived in the bundle: a leader with no former place took that for "there is none to wait for". And only the vault that began the move kept that place.
- **Fix.** The rule now lives in the log. No leader names an incomplete place while the log names another, unless an operator has given that up. One that lacks the old place counts on nothing, and hands over. Every command that writes bundles keeps the old place from its own vault, or refuses.
- **Tests.** `a_leader_whose_bundle_lacks_the_old_place_does_not_end_the_move_early`, and `a_region_that_is_lost_while_the_new_place_lacks_its_bases_loses_no_spend`.
