# sim-7202768, ebb-6: after a loss, `rotate seed` was accepted too early, and killed a keyset's coins

**Found by** fresh seeds, as `tallow-sim 7202768` at 0.7.0. A tester (a model) traced it, and showed it on real processes.

**How it showed.** The clocks jumped 70 s ahead, and the disks were backed up. An operator confirmed the time, and the bank opened two more keysets. After a restore, `rotate seed` was accepted at once. Those keysets never opened again, so their coins got a final 12001.

**Cause.** The hold asked whether an outage had been noted, and a bank that disputes its clocks notes none. The same test ended the hold on late sales.

**Fix.** After an unknown loss, both holds last until log time has passed what the wall clocks showed when the leader began. The lost history ended before that, whatever its operators had confirmed.
Adding "or disputed" to the old test was the first idea. It would have missed a confirmed jump of under a minute, which raises no dispute.

**Cost.** If the clocks are ahead of the measured time, the holds last that much longer, or until `confirm-time`.

**Test.** `a_loss_holds_a_new_seed_and_late_sales_even_if_the_backup_disputed_the_clocks`.
