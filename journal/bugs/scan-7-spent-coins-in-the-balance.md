# scan-7: spent coins count in the balance after a scan

Fixed. No release had it.

- **Found by** reading the scan for a balance that [was 44 too high](../second-test-of-0.5.md#loose-ends). Either cause, or [scan-6](scan-6-a-late-refresh-counts-twice.md), gives such a balance. That run was not kept, so which one did is not known.
- **First cause.** The bank called a coin unspent, and the answer was slow. Meanwhile the shop spent the coin, and a walk found it again. The old answer then made it count.
  Now an answer holds only for coins that have been in the purse since the question.
- **Second cause.** A backup's saved swap was answered after the scan had ended. The lost copy had spent its coins, which counted until the bank was asked, while
  the server said `scanning: false`. It now says `true` while any coin is in doubt.
- **Tests.** `a_late_unspent_does_not_bring_back_a_coin_that_the_shop_has_spent` and the one after it.
