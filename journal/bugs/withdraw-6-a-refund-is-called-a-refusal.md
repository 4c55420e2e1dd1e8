# withdraw-6: a backup calls a refunded withdrawal refused

**Open.** A wallet withdraws, the payout is rejected, and the wallet mints the refund. A backup from before that then reports the withdrawal
as `refused`, where `back` is right. The [outside test](../fourth-test-of-0.5.md) saw it 14 times at `1391a630`, always with the right balance.

**Likely cause,** not traced: the bank refuses the backup's second mint of the refund, and the order ends with that refusal.
