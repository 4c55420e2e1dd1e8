# stitch-5: an upgrade forgets the rejection of a quote with a password

**Found by** a tester of recovery (a model), on real processes. It is **open**.

**Steps.** At a bank of 0.5.0, melt a quote whose nonce begins with `0be752a9`, as those of this release's wallet and teller do. Reject the payout.
Upgrade the bank, and run `treasury payouts --after 0`. The quote was made by hand: this release's wallet finished no payment at such a bank.

**How it showed.** The command repeated the rejection, which made a second refund. `audit` then exited with 1.

**Cause, by reading.** It came with the fix of theft-2. `refund::request` derives such a quote's refund from its password, but 0.5.0 derived it from the lasting secret. So the bank no longer finds the first refund.

**Not tried.** Rejections, pages of payouts and a quote's state would each have to look up both requests. Until then, upgrade the bank before any wallet or shop.

**Test.** None yet.
