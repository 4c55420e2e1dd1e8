# pocket-3, pocket-4, pocket-5, pocket-20, pocket-29, pocket-35, pocket-37, spec-9: an earlier record was used without comparing the terms

**Found by.** Testers of the clients (models).

**How it showed.** `pay` said "paid" and moved nothing for a new id, a second bill of cdk-cli, or another currency. One id
paid many bills. `settle` looked at the wrong payment. A token of 1 paid an order of 100. Two payers of one request made
tokens with one memo.

**Cause.** `pay` dropped `--order` for most bills, and several calls returned a record before they had checked the terms.

**Fix.** The swap has names for the id and for the pair of id and bill, so the bank decides for every copy: see
`orders/bills.rs`. That costs one more record for each invoice, or three with an id. A request with no id is reusable. Terms
are compared first, a request's token has no memo, and a note says whether its payment was named.

Filing payments under the caller's id would be simpler, and so would taking every request for reusable unless it says
otherwise. Both change payments' ids, so a retry across the upgrade would pay twice. Release 0.5.0 recorded no id, so each of
its payments takes the first that it is given.

**Test.** `bills.rs` in the wallet's tests.
