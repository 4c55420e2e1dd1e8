# ebb-13: a restored wallet missed a late swap in a keyset that had just been replaced

**Fixed.** Found by a tester (a model), who held a lost wallet's swap in a proxy.

**How it showed.** The swap cleared just after the next keyset had become active. The restored wallet showed 1,000 of its 1,100 with no warning, until a `rescan`.

**Cause.** A wallet searches each old keyset once, for a lost copy's coins. It did so as soon as the keyset was not the active one, though the bank signs for a tenth of an epoch more.

**Fix.** `/v1/keysets` marks a keyset as `issuing` while the bank signs its outputs, and the search waits until that has ended. A second search would have doubled a load that [already troubles slow banks](scan-3-scans-at-a-slow-bank-outlast-the-market.md),
and a wallet cannot work out the time, since it does not know the bank's schedule. At a bank of 0.7.0 or earlier the wallet searches as before.

**Test.** `a_lost_copys_swap_that_clears_after_its_keyset_was_replaced_is_found`.
