# kiosk-13, kiosk-21, trail-32, screen-11: the teller answered without looking at the coins

Found by testers of the merchant's server, its pages and open leads (models).

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| kiosk-13 | A very late repeat of a payout or a payment was refused. | Coins of an archived keyset were refused unseen. | Both ask whether the coins are spent. The teller then says `untraced`, and an order traces them. |
| kiosk-21 | A secret of 1,025 bytes got 503 for ever. | The teller skipped the wallet's check of sizes. | It calls that check. |
| kiosk-21 | A refund had a reference that the bank would not book. | It was shown as a top-up is. | It has none. |
| trail-32 | An expired token was `ready`. | The teller searched expired keysets too. | It leaves them out, and says that the money was collected or has expired. |
| screen-11 | A token that had been received was "ready". | Nothing asked. | The answer has `collected`, and the page says so. |

trail-32's other half, in `tallow issue --order`, is no part of this fix.

**Cost.** One more call to the bank for each ready top-up, and for each token of an unknown keyset.

**Tests.** `a_very_late_repeat_is_not_refused_and_calls_no_unspent_token_spent`,
`the_teller_refuses_a_long_secret_and_gives_no_reference_for_a_refund` and `a_top_up_whose_token_has_been_received_says_so`.
