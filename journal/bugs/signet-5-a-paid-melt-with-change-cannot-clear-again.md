# signet-5: a paid melt with change cannot clear again

**Found by** a tester of the fix of [basket-1](basket-1-after-bank-accepts-loss-shops-words.md) (a model). It comes from that fix and [tabs](../tabs.md) together, and no release has it.

**Steps.** In a bank of three ranges, melt 48 coins of 64 for 32 each, with a blank. Lose the logs and two ranges, accept the loss, and repeat each melt.
Every quote is `PAID`, but 11 retries in one run and 8 in another got 12002. So their coins stay unspent, though their payouts are on file. Without change, all 48 get 200.

**Cause.** A melt of which only a tab is left must clear again. Its blanks are of the keyset that the loss retired, and with other blanks it is another spend.

| Option | Verdict |
|---|---|
| Answer `PAID` without change, as when an input is left and the allotment is not. | The wallet would drop its coins, and the customer would lose the change. |
| Let any melt of the same inputs finish it. | Not tried. A tab must then name the inputs, apart from the blanks. |

**Fix.** A loss [opens no keyset](../no-new-keyset-at-a-loss.md) any more. So the blanks stay good.

**Test.** `a_melt_with_change_whose_payout_is_on_file_is_not_refused_for_its_keyset`.
