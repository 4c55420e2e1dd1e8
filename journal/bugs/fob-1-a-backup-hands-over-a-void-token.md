# fob-1: a backup handed over a token that its original had taken back

**Found by** a tester of the wallet and the shops (a model), at 2aecc56e.

**How it showed.** Run `send 30 --order 1` or `pay INVOICE`, then `backup`, then `settle`. The same command in the backup printed the void token with 0, until a `balance`. The original gives 3.

**Cause.** A repeat does not ask the bank about a token, which would link the payer to its spender. A copy's scan asks only about the purse.

**Fix.** A folder that turns out to be a copy, or is given `rescan`, notes its open payments. The bank is asked once about each before its token is handed over.

**Cost.** That first repeat needs the bank, and shows it the coins.

**Test.** `a_backup_hands_over_no_token_that_its_original_took_back`.
