# history-1: a withdrawal was also listed as collected

**Found by** a tester of the commands (a model), on real processes. No release has it.

**How it showed.** After a restore from words, `history` had both `withdrawn` and `collected` for one withdrawal.

**Cause.** A withdrawal is a payment whose token is melted. A wallet that does not know the melt's terms follows the token like any other, finds it spent, and records that somebody collected it.

**Fix.** Commit 54ba7ac6 had already mended the case that the tester saw, by the token's note. Writing its test found a second: a wallet makes the token, and a copy melts it for another
destination. That token has no note. Now neither records `collected`.

**Cost.** None.

**Test.** `a_withdrawal_is_never_listed_as_collected`.
