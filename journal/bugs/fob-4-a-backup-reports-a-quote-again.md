# fob-4: a backup called a quote new money a second time

**Found by** a tester of the wallet and the shops (a model), at 2aecc56e.

**How it showed.** Run `deposit --quote REFUND`, and lose its mint. Take a backup. The repeat gave 0 in the original, and then in the backup. No money was made.
A backup from between the mint and its report gave 5, though nobody had reported it.

**Cause.** A retry of the mint gets the same answer, and only `receive` read a copy's doubt.

**Fix.** A copy that has the quote's mint, and no report of it, says `untraced`.

**Cost.** It says so too if the original never sent that mint. The money is in the balance.

**Test.** `a_backup_does_not_call_a_quote_new_money_if_it_cannot_know`.
