# field-6, spec-8, trail-30: payments that could have been taken, or never made, were refused

**Found by.** Testers of the clients (models).

**How it showed.** After a fee fell, stock wallets underpaid. An order whose memo looked like an invoice's id refused
Nutshell's payment. A payer locked coins to a lapsed invoice of 0.3.0.

**Cause.** A request allowed only for the active keyset's fee. Any such memo was read as an id. `pay` asked only whether it
knew the keyset.

**Fix.** An order saves the highest fee of any live keyset. A token's memo that is the order's own names nothing. `pay`
refuses such an old invoice.

Half of spec-8 remains: of two tokens with one such memo and no invoice, the second is refused and stays its payer's.
Ignoring an unknown id would let a restored shop take two tokens for one invoice, and a check in the memo would do so for
payers of 0.5.0.

**Test.** `a_request_allows_for_the_fee_of_old_coins_and_never_changes`, `an_orders_own_memo_names_no_other_invoice`,
`no_coins_are_locked_to_an_old_invoice_that_has_lapsed`.
