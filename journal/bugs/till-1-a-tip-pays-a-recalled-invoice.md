# till-1: a restored shop said that a token of 1 had paid an invoice of 1,000

**Found by** a tester of the wallet (a model), who gave a restored shop a token of 1 whose memo named a lost, locked invoice, first with a plain `receive` and then with `--invoice`.

**How it showed.** The second command gave 5, or 0 if the first had given 4. Both mean that the invoice is paid. No release has this bug.

**Cause.** A deal is named by its coins and the invoice in its memo, whether or not the wallet has that invoice. `recall`, from the fix of clients-4, lets the invoice's record appear
later. `receive_for` then found the old deal, and returned it before the check of the amount.

**Fix.** `receive_for` checks the amount of a deal that began without its invoice. If that is right, it waits for the deal to end, and notes the invoice as paid, so that a second
token is refused.

The check is not in `start_receiving`. There it would also make a plain `receive` give 1 for a token that the wallet has taken.

**Cost.** One more look for the deal's file in each `receive --invoice`.

**Test.** `a_cheap_token_that_was_taken_by_its_memo_does_not_pay_the_invoice`, `a_shop_that_has_lost_an_invoice_takes_one_token_for_it_and_a_cheaper_one_does_not_count`.
