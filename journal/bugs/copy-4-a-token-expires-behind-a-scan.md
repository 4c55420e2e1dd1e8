# copy-4: a token for an invoice expires behind an unanswered scan

**Open.** **Found by** a tester of the wallet (a model). The fix of [sale-5](sale-5-a-stale-token-passes-the-scan.md) made it, in e55fe9b8. We knew that cost, and changed the test of the promise that nothing expires behind a scan
to expect the wait, but listed no known issue.

**How it showed.** A shop that had no copy ran `rescan`. Its restore requests were lost, and all else was answered. It was given a token from `tallow issue` for an invoice that names no outputs, and `receive` gave 4 until
the coins expired. On a good line it then got 3, "an input's keyset has expired", and had nothing. If the invoice names its outputs, the token clears beside the scan.

**Cause.** `Receive::plan` has every token that pays an invoice on other outputs wait for the scan, however stale it is. The money is lost unless its payer takes it back in time. On the wallet's
rig it also befell an invoice that named its outputs, when its keyset stopped issuing before the token was swapped.

**Left to try.** No fix has been tried. The wallet could swap stale coins as before, and hold back only the verdict, 0 or 3, until the scan ends. That keeps the money and never says 0 twice, but the shop would owe a second
payer a refund. Otherwise wallets.md must stop saying that a slow scan "lets nothing expire".

**Test.** `a_token_for_an_invoice_does_not_expire_behind_a_scan`, which is expected to fail. Its first round, with an invoice that names its outputs, passes.
