# sluice-1: `treasury redeem` took an empty `--order`

A script with an unset variable gave every holder the id "". A payer who brought its payee's token was then shown the payee's new one, as in
[ember-1](ember-1-a-payer-is-shown-its-payees-new-token.md).

**Cause.** The option was a plain string.

**Fix.** It is parsed as the wallet's `OrderId`, which has 1 to 200 bytes and no control characters. Any other id exits with 2.

**Test.** `a_folder_without_the_record_gives_the_same_token_for_the_same_order_alone`.
