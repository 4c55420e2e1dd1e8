# stall-2: a shop of 0.1.0 gave up outputs that the bank would have signed

**Found by** a tester of the wallet (a model).

**How it showed.** An older backup was copied over an upgraded folder, and took a token for a later invoice. A later backup then gave 0 for a second token.

**Cause.** The first backup's scan moved it to high counters. The counters that it skipped were not listed as unsigned, so it took the invoice's for signed and collected on others, against [rule 1](../paid-once.md). A wallet with only its words did not search the low counters at all.

**Fix.** A move to high counters first lists as unsigned the low ones that a lost invoice can have. The search covers low counters too. A folder that an earlier release moved has no such list, and is [stall-4](stall-4-an-earlier-restore-lists-no-gaps.md).

Our first fix, in 66b52e25, let the bank decide: an invoice whose counters seemed taken tried them all the same, and left them when refused. It mended stall-4 too, and was undone for [branch-1](branch-1-a-sale-on-unlisted-counters.md), [branch-2](branch-2-another-tokens-signatures.md)
and [branch-3](branch-3-a-sale-on-skipped-low-counters.md). Before it landed it also took the wallet's own "already paid" for the bank's refusal, and went round for ever: the tests passed, and one of 2,100 random histories overflowed its stack.

**Cost.** A sale on low counters needs a second swap in a wallet that has left them.

**Test.** The wallet was rewritten since, and an old invoice is now collected on its own outputs or not at all. `an_old_invoice_is_paid_once_whichever_release_or_copy_took_the_first_token` guards that.
