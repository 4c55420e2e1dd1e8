# copy-10: a backup gives 0 for a token that it never swapped (open)

**Found by** the author of the fix of [branch-2](branch-2-another-tokens-signatures.md) (a model), on the wallet's rig. Its tester showed it on real processes, also with 0.3.0.

**How it shows.** An invoice is paid, and the shop goes back to a backup from before that. A second token comes, and no swap of it reaches the bank until its keyset is archived. It then gets 0, and brings no money.

**Cause.** For archived coins a restore stands in for the swap. It finds the first token's signatures on the invoice's outputs, and the note of which token paid went with the lost folder.

**It is open.** The bank no longer knows which swap it signed. Left to try: refuse a token whose outputs a scan had found signed before its swap was sent, or give 5 for any such answer in a copy. The first must not trust the lists of earlier releases, as [stall-4](stall-4-an-earlier-restore-lists-no-gaps.md) shows.

**Test.** Expected to fail: `a_backup_does_not_take_another_tokens_signatures_for_a_sale`.
