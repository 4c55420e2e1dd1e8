# stitch-5: an upgrade forgets the rejection of a quote with a password

**Found by** a tester of recovery (a model), on real processes.

**Steps.** At a bank of 0.5.0, melt a quote whose nonce begins with `0be752a9`, as those of this release's wallet and teller do. Reject the payout.
Upgrade the bank, and run `treasury payouts --after 0`. The quote was made by hand: this release's wallet finished no payment at such a bank.

**How it showed.** The command repeated the rejection, which made a second refund. `audit` then exited with 1.

**Cause.** It came with the fix of theft-2. Such a quote's refund was derived from its password, but 0.5.0 derived it from the lasting secret. So the bank no longer found the first refund.

**Fix.** `refund::requests` gives both deposits. A rejection, a page of payouts and a quote's state look for either, and a repeated rejection names the one that was made.

**Cost.** Those three make twice the look-ups for a refund. No spend does.

**Test.** `a_quote_with_a_password_that_release_0_5_0_rejected_is_not_refunded_again`.
