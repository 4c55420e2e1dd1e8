# final-2: a restored shop gives status 0 twice for one locked invoice

**Found by** the tester who checked the promises after the fixes (a model).

**How it showed.** Two wallets paid it. The first token went to a plain `receive`, whose reply was lost. Each token then got 0 with `--invoice`. Both payments were really received.

**Cause.** `Wallet::adopt_for` ignores that `credit_once` found the invoice paid, and a deal that names the invoice only in its memo does not count as its payment.

**It is open.** No fix has been tried.

**Test.** `a_restored_shop_credits_one_of_two_payers_of_an_invoice`, which is expected to fail.
