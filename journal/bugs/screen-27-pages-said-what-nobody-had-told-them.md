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

## The smaller faults: screen-33

None gave a wrong verdict on money.

| Page | Fault | Now |
|---|---|---|
| Checkout | A price of 12.50 asked for 12.62, and never named the fee. | The label says that the sum covers the bank's fee. |
| | A frozen token disabled the button for any other. | Changing the token ends its retries. |
| | A refusal dropped the keyboard's focus. | The button gets it back. |
| | A token that was refused after a restart gave an empty form. | The page says that it was not taken. The server has lost the reason. |
| | An order past its time invited payment while the bank was away. | The page warns by the device's clock, and leaves the verdict to the bank. |
| Teller | A freeze that held a top-up was not named, and a partly spent token stayed "ready". | The server says both. |
| | A double tap made two top-ups. | The form stays disabled until its link has loaded. |
| | "Start again" emptied the form, and four pages had no link back. | It fills the form in again, and they have one. |

The tests are `the_checkout_names_the_fee_keeps_the_focus_and_takes_another_token_in_place_of_a_frozen_one` and `the_teller_makes_one_link_for_two_taps_gives_the_form_back_and_names_a_freeze_and_a_partly_spent_token`.
They do not cover the restart or the device's clock.
