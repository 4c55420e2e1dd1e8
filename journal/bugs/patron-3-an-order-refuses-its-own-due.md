# patron-3: after the fee rises, an open order refuses the amount that it asks for

**Found by** a tester of the clients (a model), on real processes of 0.7.0.

**How it showed.** An order of 32 was made at a fee of 0, and the fee then rose. Its page still asked for 32. One coin of 32 was refused, with the advice to use fewer coins.

**Cause.** The page and the refusal took their amount from the payment request. That must never change, since a payer's wallet derives its payment's id from it.

**Fix.** They go by the highest fee of any coins that can be spent now, if that gives more than the request.

**Cost.** A wallet that pays the old request and adds no fee is still refused, and is told the right amount. The shop could have borne the difference instead, but then `paid` would no longer mean that it has its price.

**Test.** `after_the_fee_has_risen_an_open_order_names_an_amount_that_pays_it`.
