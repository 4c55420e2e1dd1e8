# pouch-9: a locked payment that its payee had collected was refused for good

**Fixed.** Found by a tester (a model), with a shop on cashu-ts.

**How it showed.** The shop's request was locked to its key. It took the token, its reply was lost, and it answered the next post with "Token already spent". `pay` then gave `refused`, whose advice is to pay again.
With no fault at all, `settle` said `taken` and never `collected`.

**Cause.** A stock payee gets the very lock that it asked for, which has no refund key. Evidence counted signatures only under a lock with one. The wallet then read "locked, and not shown to be the payee's" as somebody else's.

**Fix.** `Invoice::opens_to_all` says which lock an invoice asks for, and both the token and the evidence go by it. The payee's signature on such a lock counts.
Without a signature the payment is `untraced`, since after the locktime the payee needs none.

**Tests.** `crates/clients/sdk/tests/library/requests.rs`.
