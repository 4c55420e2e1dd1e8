# shop-5: a payment too large for a slow line

**Found by** a tester of a shop's day (a model). Release 0.3.0 has it too.

**How it showed.** A shop had 208 coins in each of three keysets. At 32 kbit/s a payment of nearly all of them never arrived, and tied them up.

**Cause.** The bound of 256 coins, which keeps a request small, was for each keyset apart.

**Fix.** It is for the purse. Beyond it, any keyset with more than 64 coins is merged, since no amount needs more than that. That alone left over 500 coins over 14 keysets as they were,
so a purse that still has too many moves its older keysets' coins into the active one.

**Cost.** More refreshes, with their fees, for a wallet that is spread over keysets. A stranger's token of over 500 coins is still too large for that line, since it is received in one swap.

**Test.** `coins_that_are_too_many_only_over_several_keysets_are_merged`, `coins_that_are_spread_thinly_over_many_keysets_are_merged`.
