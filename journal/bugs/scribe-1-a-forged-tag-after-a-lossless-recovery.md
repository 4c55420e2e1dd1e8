# scribe-1: after a recovery that lost nothing, two spends with one tag shared an output

**Found by** a tester (a model).

**How it showed.** A search of about a second gave two spends whose ids begin with the same four bytes. Both cleared with one output, or one sale. If the second was a melt, it read `PAID` and was in neither feed.

**Cause.** A signer took any output with a spend's tag for what a loss had left of that spend, in any bank that had ever been recovered. The leader drops the payout of such a repair if the bank has had no loss.

**Fix.** Sequencers tell signers whether a loss has been accepted, and only then does an output pass for a remnant.

**What is left.** After an accepted loss, a forger can still pay twice for one output or sale, at its own cost. Its melt is then on the doubtful list.

**Test.** `after_a_recovery_that_lost_nothing_no_output_passes_for_a_remnant`.
