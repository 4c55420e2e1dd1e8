# patron-5: a standing request from cashu-ts could be paid only once

**Fixed.** Found by a tester (a model), with cashu-ts 4.13.0.

**How it showed.** The second `pay` printed "paid" and paid nothing. With a new `--order` it was refused for good.

**Cause.** cashu-ts leaves `s` out of a request that is not for single use. The wallet took a request with an id and no `s` to be for single use.

**Fix.** Only a request that says so is for single use. Earlier releases filed such a payment without its caller's id, so the wallet first asks the bank whether this id has paid the request that way, and then repeats that payment.

The change showed an older fault of reusable requests. If the payee refused the token and the receipts could not tell who had spent it, `pay` said "already paid". It now says `untraced`, as it does for any other request.

**Cost.** One more request for each such payment. A new `--order` now pays such a request again, and `settle` needs the id.

**Test.** `a_request_that_does_not_say_that_it_is_for_single_use_is_paid_once_for_each_id`.
