# trail-18: a token that was first given without `--order` was refused with one

**Found by** a tester of old leads (a model).

**How it showed.** `receive TOKEN` lost its reply and gave 4. `receive TOKEN --order 1` then gave 3, though the shop had the money and had shipped nothing.

**Cause.** A token pays an order only if the order's names are used, and its swap had none.

**Fix.** If the token was never reported, the order adopts it: a swap of one coin uses the order's names, and one more of the token's own, so that no
copy gives it to a second order. [Four bugs of this fix](clasp-1-an-adopted-token-is-reported-twice-or-never.md) were found later.
A token that gave 0 before, or that a lost copy may have reported, still gets 3, since the shop may have shipped.

**Weighed.** Closing the order in the folder alone would let a backup take a second token for it.

**Cost.** One more fee. A swap has six names at most. So a token with no memo, whose invoice was written without that `--order`, gives 1 with `--invoice` and is taken without.

**Tests.** `a_token_whose_first_reply_was_lost_can_still_be_given_an_order`, `a_token_can_be_given_an_order_until_it_is_reported`.
The tester's script no longer lost a reply, since the wallet now adds `?bank` to the path. A copy that allows for that gives 4 and then 0.
