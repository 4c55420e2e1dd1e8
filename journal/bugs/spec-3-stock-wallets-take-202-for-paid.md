# spec-3, spec-18: stock wallets misread the public port

Found by a tester of the specifications (a model).

**How it showed.** cdk-cli and Nutshell told a payer that an order was paid, and it then expired (spec-3). cdk-cli and cashu-ts could
not read a QR code of 1,032 letters (spec-18).

**Cause.** The server said "not known yet" with 202, and those wallets take any 2xx for delivery. The compact request was written past
Bech32m's limit of 1,023 letters.

**Fix.** The public port gives 503 until the outcome is known, and the token stays saved. A longer request is drawn as `creqA`.

**Cost.** A stock wallet may report a failure of a payment that then clears. The checkout page shows the outcome, and the order takes
no second token.

**Tests.** `a_token_that_the_bank_has_not_answered_is_no_failure_and_clears_by_itself` and
`a_qr_code_has_the_compact_request_only_while_stock_wallets_can_read_that`.
