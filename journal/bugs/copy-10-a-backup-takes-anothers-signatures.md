# copy-10: a backup gives 0 for a token that it never swapped

**Found by** the author of the fix of [branch-2](branch-2-another-tokens-signatures.md) (a model), on the wallet's rig. Its tester showed it on real processes, also with 0.3.0.

**How it shows.** An invoice is paid, and the shop goes back to a backup from before that. A second token comes, and no swap of it reaches the bank until its keyset is archived. It then gets 0, and brings no money.

**Cause.** For archived coins a restore stands in for the swap. It finds the first token's signatures on the invoice's outputs, and the note of which token paid went with the lost folder.

**Fix.** A restore never gives 0 for an invoice. If the outputs were known to be signed before the swap was first sent, the token is refused. That is trusted only for an invoice of this release, since earlier ones did not list every unsigned counter. Otherwise the wallet gives 5, says that another token may have paid, and scans. Any folder may be a snapshot, so it does not ask whether it is a copy.

**Cost.** A shop whose true sale had no answer until 30 days after the token's expiry gets 5 in place of 0. A [sale's record](../recorded-sales.md) with a spend id would tell exactly, at 53 bytes for ever in place of 21.

**Since.** That 5 could be for [an invoice that nobody paid](stub-1-a-snapshot-calls-an-unpaid-invoice-paid.md), so it is now "untraced".

**Test.** `signed_outputs_prove_nothing_of_a_token_whose_keyset_is_archived`.
