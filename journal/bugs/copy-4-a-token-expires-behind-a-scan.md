# copy-4: a token for an invoice expires behind an unanswered scan

**Found by** a tester of the wallet (a model). The fix of [sale-5](sale-5-a-stale-token-passes-the-scan.md) made it, in e55fe9b8. We knew that cost, and changed the test of the promise that nothing expires behind a scan
to expect the wait, but listed no known issue.

**How it showed.** A shop that had no copy ran `rescan`. Its restore requests were lost, and all else was answered. It was given a token from `tallow issue` for an invoice that names no outputs, and `receive` gave 4 until
the coins expired. On a good line it then got 3, "an input's keyset has expired", and had nothing. If the invoice names its outputs, the token clears beside the scan.

**Cause.** `Receive::plan` has every token that pays an invoice on other outputs wait for the scan, however stale it is. The money is lost unless its payer takes it back in time. On the wallet's
rig it also befell an invoice that named its outputs, when its keyset stopped issuing before the token was swapped.

**Fix.** Part of [one rule](../paid-once.md). Stale coins are swapped beside the scan, and only the verdict waits: 0, or 5 if the scan finds that another token may have paid. It is not 3, since the shop has the money, and the
payer's `settle` says so.

Our first plan gave that swap random outputs, like others beside a scan. But their second swap merges coins and pays a fee, so a later copy would find no row of the invoice's amount, and would sell it again. So the
sale takes counters, 200 past the last that is known to be signed. If the bank says that they are signed, it knows of a later one, and goes 200 further.

**Cost.** Each such sale leaves a gap of up to 200 counters, and each collision begins the scan again. A shop may owe a second payer a refund. A seed that 0.1.0 may have used still took random outputs there, since a past payee may know its counters: see [stall-1](stall-1-an-upgraded-shop-sells-on-random-outputs.md).

**Test.** `a_token_for_an_invoice_does_not_expire_behind_a_scan`, and `a_backup_saves_a_stale_token_beside_its_scan_and_only_then_says_whether_it_is_the_first`.
`a_shop_collects_while_its_scan_is_not_answered_once_the_coins_are_stale` expects 121 again.
