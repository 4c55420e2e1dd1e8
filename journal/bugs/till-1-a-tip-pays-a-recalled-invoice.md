# till-1: a restored shop said that a token of 1 had paid an invoice of 1,000

**Found by** a tester of the wallet (a model), who gave a restored shop a token of 1 whose memo named a lost, locked invoice, first with a plain `receive` and then with `--invoice`.

**How it showed.** The second command gave 5, or 0 if the first had given 4. Both mean that the invoice is paid. No release has this bug.

**Cause.** A deal is named by its coins and the invoice in its memo, whether or not the wallet has that invoice. `recall`, from the fix of clients-4, lets the invoice's record appear
later. `receive_for` then found the old deal, and returned it before the check of the amount.

**Fix.** `receive_for` checks the amount of a deal that began without its invoice. If that is right, it waits for the deal to end, and notes the invoice as paid, so that a second
token is refused.

The check is not in `start_receiving`. There it would also make a plain `receive` give 1 for a token that the wallet has taken.

**Cost.** One more look for the deal's file in each `receive --invoice`.

**Test.** `a_token_that_came_before_its_invoice_was_recalled_pays_it_only_with_its_amount_and_once`, in `crates/clients/wallet/tests/wallet/copies.rs`.
