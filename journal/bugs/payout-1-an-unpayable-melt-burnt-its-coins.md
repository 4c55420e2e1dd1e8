# payout-1: a melt to a destination that could not be paid burnt its coins

- **Found by** a model that tried 0.4.0 as its users would.
- **How it showed.** A melt to "not an iban" read `PAID`. The core system could neither pay it nor give it back, since the customer is anonymous.
- **Cause.** There was no way back from a payout.
- **Fix.** `tallow treasury reject`, which [deposits the amount for whoever melted](../rejected-payouts.md).
- **Cost.** The state of a melt quote now needs the leader even when it is `PAID`, since it also says that the payout is not rejected. A page of payouts takes one more look-up for each, once any has been rejected.
- **Tests.** `a_rejected_payout_goes_back_once_to_whoever_melted` and `a_rejection_that_a_loss_took_is_sent_again_and_its_payout_is_never_offered`. The simulator's core system rejects some, and `mutants/payouts.toml` has the rules.
