# kiosk-1, kiosk-8, kiosk-9, pocket-2, pocket-12, pocket-13, pocket-33: a withdrawal that met a pause or a limit expired

**Found by.** Testers of the clients (models).

**How it showed.** The money was in no balance, nothing took it back, and it expired while the program ran. The history
called it `withdrawn`.

**Cause.** The wallet took a withdrawal for done once its token was made, and left that token out of upkeep and of `settle`.

**Fix.** A withdrawal is a token that is out until the bank shows its melt. Its event and its 30 days of watching begin
there. It can be settled, and comes back by itself at half its life if the melt has failed. The last tenth, as for other
tokens, would be missed by a yearly `balance`. The quote is kept, since the melt may win the race and be rejected later. A
repeat asks the bank, which costs two requests.

**Test.** `a_withdrawal_that_the_bank_never_melts_comes_back_before_it_expires`,
`a_melt_that_wins_the_race_with_its_take_back_is_watched`.
