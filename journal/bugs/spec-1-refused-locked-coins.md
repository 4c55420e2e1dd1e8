# spec-1: cdk-cli could not get refused locked coins back

**Found by.** Testers of the clients (models).

**How it showed.** A customer paid a locked order a second late, and no command brought the money back.

**Cause.** cdk-cli never shows the token, and its locked secrets are random, so no restore finds them. The server dropped its
copy.

**Fix.** Each error to a payer of locked coins has them as a token, and says when to receive it. cdk-cli prints that. The
sender learns only what it sent. Its user must still run `receive`, since no server can put coins into that wallet.

**Test.** `test_a_late_payer_of_a_locked_order_gets_its_coins_back`, in `interop/`.
