# sale-9: a folder that is lost between a token's two swaps leaves its invoice open

**Found by** the author of the fix of [sale-7](sale-7-an-order-hides-its-invoice.md) (a model), and then shown on the wallet's rig. It is what is left of that.

**How it shows.** An invoice is written without `--order`, and its token is received with one. The folder is lost before that command reports. A copy then takes a second token for the invoice, if it is given
without that `--order`. Both payments are really received.

**Cause.** A swap had one name, so the invoice's was recorded by a second swap.

**Fix.** The token's own swap has the names of both, as [sale-8](sale-8-one-sale-under-two-names.md)'s fix allows. The second swap is gone, with its fee.

**Test.** `an_invoice_is_guarded_though_the_folder_is_lost_before_the_swap_that_names_it`.
