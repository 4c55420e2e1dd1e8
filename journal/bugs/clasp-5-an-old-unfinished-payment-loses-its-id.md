# clasp-5: an unfinished payment of 0.5.0 could not be given its id

**Found by** a tester of the wallet's fixes (a model).

**How it showed.** Release 0.5.0 saved `pay BILL --order 1`, and its swap never arrived. After `tallow rotate seed` and an upgrade, `balance`
made the token by a new swap. The repeated `pay` then made a second token for a request with no id, and gave 3 for an invoice.
Such a request was also paid by its repeat after `settle` had called it off.

**Cause.** Release 0.5.0 stored no id. The new swap had the name `whole` with no pairing, which says that the bill was paid without one.

**Fix.** A payment that does not know its id swaps under `exact` alone, as 0.5.0 did, and so takes the first id that it is given.

**Cost.** As in 0.5.0, the bank does not stop a copy from paying another amount under that bill's id.

**Test.** `an_unfinished_payment_that_recorded_no_id_takes_one_after_it_is_made`.
