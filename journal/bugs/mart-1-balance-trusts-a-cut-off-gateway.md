# mart-1: `balance` gave 0 at a gateway that was cut off

**Found by** a tester of the wallet (a model). Release 0.3.0 has it too.

**How it showed.** A wallet's only gateway was cut off from the bank, and said so with its time and its keysets. The wallet's coins fell due meanwhile. `balance` refreshed nothing and gave 0, and by the next run they had expired.

**Cause.** An old time is enough to write an invoice, so the wallet takes it. `is_up_to_date` did not ask whether it was old, and judged what was due as of the cut.

**Fix.** A wallet is up to date only by a confirmed time and list. `balance` asks for them again until its patience ends, and then gives 4. It still does the work that the old time shows to be due.

**Cost.** At a gateway that is cut off, or a bank that is in doubt of its time, `balance` takes all of `--patience`.

**Test.** `a_wallet_is_not_up_to_date_by_a_gateway_that_may_be_cut_off`, and on real processes `balance_asks_again_until_a_gateway_confirms_the_time`.
