# purse-1, 3: a teller's link of 0.6.0 stopped leading to its refund

**Found by** a tester of the upgrade (a model). No release has it.

**How it showed.** A payout of 0.6.0 was rejected. Its customer pasted the token and the account again, as that release allowed, and left the token that came back uncollected. The bookmarked link then said
that the money was collected through another link. Only the second link could find it.

**Cause.** The form gives every payout a random ticket, and the teller mints a refund to the outputs of the ticket that it is given. A link of 0.6.0 has none, so it looks at other outputs.

**Fix.** `/payout` says `ticketless` of a payout that an earlier release ordered, and the page then drops its ticket.

**Weighed:** let the server ignore the ticket of any unlocked refund. Then a program that gave a ticket under 0.6.0 would get coins which anyone who has read the refund's quote can restore.

**Also.** An account of only spaces made a link without one, and the page blamed the link (purse-3). The form now asks for an account.

**Tests.** `a_link_of_release_0_6_0_gives_its_refund_though_the_token_was_pasted_again`, `the_teller_asks_for_an_account_in_place_of_spaces`.
