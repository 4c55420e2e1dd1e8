# kb-3: the thief of a revoked seed mints a stock wallet's refund

**Found by** the project's own work on theft-2, which left it as a limit.

**Cause.** The refund's password followed from the seed and the melt's quote alone.

**Fix.** Half of the password is a hash of the melt's coins. Every retry brings those, and no record holds them. The melt records a hash of that half, its *stub*, which a mint needs once the seed is revoked.

**A failed attempt.** If a loss left only the stub, the melt's retry got 11003 and its payout was not filed again. The stub now counts like the melt's [output in the books](../torn-spends.md), and a retry writes a lost one again.

**Cost.** One more record and look-up for the melt of a quote that the bank made. Each half of the password has 64 bits. Rival histories that melt one quote with different coins give two passwords for one refund.
If a loss takes the stub and the seed is revoked, the refund waits until the melt is sent again.

**What remains.** The thief can mint the refund before `revoke`, and afterwards if it has seen the melt's coins or their serials.

**Tests.** `after_a_revocation_the_stolen_seed_mints_no_refund_of_its_own_quotes` and `a_retry_after_a_loss_restores_the_stub_that_a_refund_needs`.
