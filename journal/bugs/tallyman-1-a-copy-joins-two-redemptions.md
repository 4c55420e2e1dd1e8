# tallyman-1: a copy of `treasury/` takes two redemptions for one

**Found by** a model that tested real processes. It is open.

**Steps.** Redeem a token that has a plain coin, and a locked one without its witness. Redeem it again under the same order, now with the witness. Then use a copy of `treasury/` that has neither record.
By reading, a token whose coins expire between the two runs should give the second and third result too.

**How it showed.**

1. The first token and order exited with 3 at the copy, and with 0 in the first folder.
2. The second token got the right coins. Its repeat then warned that the bank had lost a redemption, which it had not.
3. A loss then took the second redemption, and only the copy's records were left. `resume-mints` gave that warning and exited with 0, and another order redeemed the locked coin again, within the accepted loss.

**Cause.** `search_in`, in `crates/tallow/src/treasury_minting.rs`, joins all that it finds in one keyset into one attempt. That attempt has a spend id which the bank never had, so its repeat is a rival of both redemptions.

**A likely fix.** Group the coins by the spend id on their records, as [sluice-2](sluice-2-a-copy-refuses-the-same-redemption.md) needs too. Or repeat a refused attempt with only the coins that are unspent.

**No test yet.**
