# sale-9: a folder that is lost between a token's two swaps leaves its invoice open (open)

**Found by** the author of the fix of [sale-7](sale-7-an-order-hides-its-invoice.md) (a model), and then shown on the wallet's rig. It is what is left of that.

**How it shows.** An invoice is written without `--order`, and its token is received with one. The folder is lost before that command reports. A copy then takes a second token for the invoice, if it is given
without that `--order`. Both payments are really received.

**Cause.** A swap has one name, so the invoice's is recorded by a second swap.

**It is open.** A shop that gives the same `--order` to both commands is not affected. A second name in one swap would end it.

**Test.** Expected to fail: `an_invoice_is_guarded_though_the_folder_is_lost_before_the_swap_that_names_it`.
