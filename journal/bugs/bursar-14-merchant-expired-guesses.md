# bursar-14: `merchant expired` says that nothing has expired while the bank has not answered

**Found by** a tester of the merchant server (a model), on real processes of 0.7.0.

**How it showed.** With the bank out of reach, a shop whose coins had expired printed an amount of 0, and exited with 0.

**Cause.** The command read the keysets as they were last stored.

**Fix.** It has the shop ask the bank again, and waits until the keysets are confirmed and no scan or order can add expired coins. At first that left out an overdue token whose taking back had yet to begin, which a tester of the fix found (porter-4). After 8 seconds it exits with 4. So does any command whose server ends without an answer, which used to exit with 1.

**Cost.** The command needs the bank.

**Test.** `expired_coins_are_given_with_or_without_a_server_and_only_on_the_banks_word` and `a_shop_does_not_know_its_expired_coins_while_a_token_is_overdue`.
