# withdraw-3: a wrong destination shut out the true one

Fixed. No release has withdrawals under an id.

- **Found by** a tester on real processes (a model).
- **How it showed.** A restored wallet was asked for a past withdrawal with another destination, and rightly refused. From then on it refused the true terms too, so it could not take back the payout when that was rejected.
- **Cause.** The refused melt left the payment as one that is being settled, and such a one takes no destination. After its keyset was archived, the wrong terms themselves were kept.
- **Fix.** Terms that the bank has refuted, or never confirmed, bind nothing.
- **Test.** `wrong_terms_do_not_keep_a_copy_from_the_true_withdrawal`. The older tests had tried the wrong terms and the true ones on separate copies.
