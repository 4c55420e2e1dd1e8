# screen-1, screen-3 to screen-7: a page let its claim go

**Found by** a tester of the web pages (a model), in Chromium.

**How it showed.**

| Id | What the customer saw |
|---|---|
| screen-1 | A reload while the teller waited for a payout gave an empty form. The melt committed, and its refund had no link. |
| screen-3 | Going back from a top-up and starting another dropped the first one's link from the history. |
| screen-4 | Two links of one payout had two random tickets, and only the first to ask got the refund. |
| screen-5 | In a pause the page gave no reason, and its form could be edited while the old account was still being sent. |
| screen-6, screen-7 | The checkout forgot a pasted token at a reload, and dropped "Do not pay again" whenever the server did not call the order pending. |

**Cause.** The link is the customer's only claim, but the page made it after the money had moved, and kept it nowhere else.

**Fix.** The teller's forms now only make a link, and following the link moves the money. A payout's link holds its token and account until the bank
answers, and then its refund. The server derives a refund's ticket from the refund, so every link leads to the same coins. The browser lists the links that it has
followed. The checkout keeps a pasted token for its tab until the outcome is known.

**Not chosen.** A random ticket that the browser keeps gives another claim on another device. Deriving it in the page needs `crypto.subtle`,
which pages on plain HTTP lack.

**Cost.** Whoever knows a refund's quote could already mint it. Now they can also spend the minted token until a wallet receives it. Whoever uses the
customer's browser sees the list, and the page says so. A token that the teller refused stays in the browser's history, unspent.

**Tests.** In `crates/tallow/tests/merchant/pages.rs`, each seen to fail without the fix: `a_payout_that_is_reloaded_before_its_answer_keeps_its_refund`,
`a_top_up_that_has_left_the_history_is_still_listed`, `every_link_of_one_payout_gives_the_same_refund`,
`a_paused_teller_says_why_and_shows_what_it_will_send` and `a_pasted_token_is_followed_to_its_outcome_across_a_reload`.
The last reloads the page. No test restarts the server under it, as screen-7 did.
