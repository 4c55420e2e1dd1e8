# final-2: a restored shop gives status 0 twice for one locked invoice

**Found by** the tester who checked the promises after the fixes (a model).

**How it showed.** Two wallets paid it. The first token went to a plain `receive`, whose reply was lost. Each token then got 0 with `--invoice`. Both payments were really received.

**Cause.** `Wallet::adopt_for` ignores that `credit_once` found the invoice paid, and a deal that names the invoice only in its memo does not count as its payment.

**Fix.** A token that names an unknown invoice leaves a claim when it clears, under that name and its own value. An invoice that is recalled honours the claim for its amount, and waits for any open deal that
names it. So the second token is refused and stays its payer's. The value is in the name because anybody can put a memo on a token of 1 (till-1). If two such tokens were both taken by plain `receive`, the
later one gets status 1 with `--invoice`, and a message that the wallet has its coins.

**Cost.** One small file for each token that names an unknown invoice.

**Test.** `a_token_whose_reply_was_lost_before_its_invoice_was_recalled_keeps_a_second_one_out`.
