# reports-2: another bank at the wallet's URL is believed

**Found by** a tester who reproduced others' reports (a model).

**How it showed.** While a URL led to another bank, the wallet sold for that bank's coins, took its 12001 as final, and kept a keyset that stopped
every later scan.

**Cause.** Only `gateways` compared the pinned key.

**Fix.** Another bank can give two answers that matter: a list with other keysets, and 12001. Each counts only if the same gateway then shows the
pinned key. Checking once at the start would cost every command a request, and miss a route that changes meanwhile. A 12001 from the wallet's own bank
marks the keyset as disowned, so scans pass over it and its coins show as expired, until it is listed again. That mends old folders, and those whose
keyset a recovery undid. A token that was refused with 12001 is tried again.

**Cost.** One request for `/v1/info` at each new keyset.

**Test.** `another_bank_at_the_wallets_url_gives_no_answer`, `a_keyset_that_the_bank_does_not_know_stops_no_scan_and_no_payment`,
`a_token_that_another_bank_refused_is_tried_again`.
