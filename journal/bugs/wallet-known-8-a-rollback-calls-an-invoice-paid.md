# wallet-known-8: a rolled-back wallet calls an unpaid invoice paid

**Found by** the project's own work, which listed it as a limit. A tester (a model) then showed it on real processes.

**How it shows.** A token paid an invoice. The shop's disk went back to a snapshot, it wrote a new invoice for the same amount, and its folder was
moved by copying. The old token then got status 5 for the new invoice, which nobody had paid.

**Cause.** Nothing shows that a disk has gone back, so the new invoice has the paid one's outputs. It is older than the copy, so the wallet allows
that another copy took its payment.

**Fix.** A sale bears the [mark](../marks.md) of its invoice's key, which a rollback does not repeat. Outputs no longer name an invoice that has such a key. A token that is locked to some other key than the
invoice's gets the mark beside its own signature, or the same trick would work with it.

**Cost.** That of marks. Invoices of 0.3.0 are still judged by their outputs.

**Test.** `a_spend_pays_only_the_invoice_that_marked_it_though_another_has_its_outputs`, and with the real commands `an_old_token_pays_no_invoice_that_was_written_after_a_rollback`.
