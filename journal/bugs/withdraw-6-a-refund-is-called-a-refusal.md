# withdraw-6: a backup called a refunded withdrawal refused

**Found by** the [outside test](../fourth-test-of-0.5.md), 14 times, always with the right balance.

**How it showed.** A wallet minted the refund of a rejected payout. A backup from before that reported `refused`, where `back` is right.

**Cause.** The bank says only that a quote is minted. The wallet had printed the quote, so a stranger might have done that.
Our first guess, a refused second mint, was wrong.

**Fix.** A withdrawal with `--order` shows its quote to nobody, since the same command gives a restored wallet the refund. So whoever minted it had the seed.
One without an id, or of 0.5.0, has shown its quote, and its copy still says that either may have minted it.

**Cost.** `withdraw --order --json` has no `refund`.

**Test.** `a_backup_knows_that_its_lost_self_took_a_rejected_payout_back`.
