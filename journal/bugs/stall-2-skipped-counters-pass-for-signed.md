# stall-2: a shop of 0.1.0 gave up outputs that the bank would have signed

**Found by** a tester of the wallet (a model).

**How it showed.** An older backup was copied over an upgraded folder, and took a token for a later invoice. A later backup then gave 0 for a second token.

**Cause.** The first backup's scan moved it to high counters. The counters that it skipped were not listed as unsigned, so it took the invoice's for signed and collected on others, against [rule 1](../paid-once.md). A wallet with only its words did not search the low counters at all.

**Fix.** The bank decides. A recalled invoice whose counters seem to be taken tries them all the same, and leaves them when the bank says that they are signed. Mending the list instead would have left [stall-4](stall-4-an-earlier-restore-lists-no-gaps.md). The search covers low counters too.

Our first version also took the wallet's own verdict of "already paid" for the bank's refusal, and went round for ever. The tests passed, and one of 2,100 random histories overflowed its stack.

**Cost.** One refused swap for an invoice whose counters really are taken, which shows the bank that this sale and the swap that took them are one wallet's. A sale on low counters needs a second swap in a wallet that has left them.

**Test.** `a_shop_that_has_moved_to_high_counters_still_collects_on_an_invoices_own_outputs`, `one_of_two_tokens_pays_an_invoice_whose_counters_another_swap_has_taken`.
