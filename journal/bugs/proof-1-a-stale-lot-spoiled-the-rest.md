# proof-1: a recovery that was run again gleaned nothing, once the longest log was gone

- **Found by** a tester of recovery (a model), on real processes. The fix of [glean-4](glean-4-the-last-write-is-not-gleaned.md) caused it, and its journal had named the gap and called it short. After an interruption it has no end.
- **How it showed.** A source had gleaned a log's tail that no other log held. That log was lost, and the next run dropped all that had been gleaned. 20 spends that both running logs held cleared again, under the accepted loss.
- **Cause.** A lot that ends past the chosen history made its source count as mixed, so it was given no lots, and it dropped the good with the bad as the generation began.
- **Fix.** `recover` first has the source drop all that it gleaned of those slots, and then has it glean again. No generation begins in between. The order names the stale lots, so a late copy of it drops nothing.
- **Left.** A store cannot tell gleaned records from its own withdrawn ones. In slots that have both it keeps all, gleans no more, and the loss is called unknown. The tail's records then come into use, though they may never have committed.
  `a_refilling_source_keeps_its_own_records_and_none_of_a_stale_lot` shows it, and is expected to fail.
- **Considered for that.** Dropping all of those slots loses the store's own confirmed spends. Gleaning no tail into them is glean-4 again, since a tail that one log holds may have been on a second that is lost. For the same reason the
  records that stay may be of confirmed spends. The fix is for the store's note to list each gleaned run with its slots, and for the engine to drop those alone at a checkpoint. It was not tried: it changes the note's format,
  and a slip there deletes confirmed records, where this fault deletes none.
- **The judge** excused it, for any source with such a lot. It now does so only for a source with such slots.
- **Cost.** Those slots are gleaned twice.
- **Tests.** `a_source_whose_lot_ends_past_the_history_drops_it_and_gleans_again` and `a_source_that_drops_a_stale_lot_keeps_none_of_its_records_and_takes_the_rest_again`.
