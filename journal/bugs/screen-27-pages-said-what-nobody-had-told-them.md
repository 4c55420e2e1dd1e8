# screen-27 to screen-33: the checkout and the teller said what the server had not

**Found by** a tester, a model, who used the pages of 0.7.0 in Chromium. The rule for each fix is that a page states only what its server has told it. The tests are in `crates/tallow/tests/merchant/pages.rs`.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| screen-27 | Offline, or with the bank away, the checkout said "Do not pay again" of a token that the shop did not have. A payer who left was never marked as paid. | The page took its own sending for the server's stage `confirming`. | Until the server gives that stage, the page says that it is sending, and to keep it open. | `only_the_server_can_say_that_the_shop_has_a_token` |
| screen-28 | A token that was wrapped at 72 columns led to another token's payout. | Only its first line was compared, which all tokens of a bank share. | Tokens are compared without their line breaks. | `a_wrapped_token_leads_to_its_own_payout` |
| screen-29 | After Back on a slow network, the teller gave a transfer's details at an address with no ticket. | It listened for a change of address only after its first request. | It listens first. | `a_link_that_is_left_while_it_loads_is_not_shown` |
| screen-30 | A click on "Pay this account" showed nothing while the bank was away, and took effect later. | The click was looked at only between previews. | The click changes the page at once. | `a_payout_whose_answer_never_came_shows_its_click_and_then_its_fate` |
| screen-31 | A token that was pasted after a refusal was added to the refused one. | The box kept its text. | A tap selects the refused token. | `a_token_that_is_pasted_after_a_refusal_replaces_the_refused_one` |
| screen-32 | A payout whose answer was lost stayed "Unconfirmed" in the list, with no amount, after it was rejected. | The list asked only about links that had a refund. | It looks such a payout up by its token. The advice to bookmark comes before the click. | As for screen-30 |

A tester of these fixes, a model, found that the list then said "not ordered" of a click that was still on its way (porter-6). It now says that the bank still may take the token, which screen-30's test checks.
An expired token is no longer called ready. That has no test in a browser.

## Still open: screen-33

These are small, and none gives a wrong verdict on money. **No test yet.**

- Checkout: a pending token that is refused after a restart gives an empty form with no reason. A frozen token disables the button for any other. A price of 12.50 asks for 12.62 and never names the fee.
  An order past its time invites payment while the bank is away. A refusal drops the keyboard's focus.
- Teller: a top-up that a freeze holds does not name the freeze. A partly spent token stays "ready". A double tap makes two top-ups. "Start again" empties the form. Four pages have no link back.
