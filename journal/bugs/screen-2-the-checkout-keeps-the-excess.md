# screen-2, screen-9, screen-12, screen-14: the checkout left its payer in the dark

Found by a tester of the pages (a model).

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| screen-2 | A token of 5,000 paid an order of 21 without a word. | Nothing compared them. | The page posts `exact`, the server refuses as `overpaid` and names the difference, and a second button pays anyway. |
| screen-9 | A refusal named neither the amount with the fee, nor another bank. | It had the protocol's words. | It names both. |
| screen-12 | "Paid" and "Confirming" showed together. | The status was written apart from the state. | The fix of screen-6 derives one from the other. |
| screen-14 | A wrong link gave JSON, and a lost order "Reconnecting…" for ever. | No route, and the page dropped the reason. | A trailing slash is redirected, and both pages show the server's reason. |

The page could read the token's amount itself, but only with a second parser of tokens, CBOR included. The consent is for one token, and
is kept with it across a reload. The first version read `exact` only from bodies that were not a wallet's payload. A bare token parses as
both, so the browser test still overpaid.

**Cost.** One more read of the order for each pasted token.

**Tests.** `the_checkout_names_what_a_token_lacks_and_asks_before_it_overpays` and `a_wrong_or_lost_link_gets_a_page_that_says_so`.
