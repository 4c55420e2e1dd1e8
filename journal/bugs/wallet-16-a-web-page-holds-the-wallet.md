# wallet-16: a wallet stays with a gateway that answers with a web page

**Found by** a tester of the wallet (a model).

**How it showed.** Half of all runs spent their patience on a proxy that gave 400 and HTML, while another gateway was well.

**Cause.** The choice of gateway went by the HTTP status, and the outcome by the body.

**Fix.** The client goes by the outcome. The wallet also leaves a gateway whose answer it cannot use, such as a bad proof or an old list.

**Cost.** None.

**Test.** `a_wallet_leaves_a_gateway_that_answers_with_a_web_page`.
