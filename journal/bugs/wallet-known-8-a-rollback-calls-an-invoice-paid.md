# wallet-known-8: a rolled-back wallet calls an unpaid invoice paid

**Found by** the project's own work, which listed it as a limit. A tester (a model) then showed it on real processes.

**How it shows.** A token paid an invoice. The shop's disk went back to a snapshot, it wrote a new invoice for the same amount, and its folder was
moved by copying. The old token then got status 5 for the new invoice, which nobody had paid.

**Cause.** Nothing shows that a disk has gone back, so the new invoice has the paid one's outputs. It is older than the copy, so the wallet allows
that another copy took its payment.

**It is open.** No fix has been tried.

**Test.** `an_old_token_pays_no_invoice_that_was_written_after_a_rollback`, in `crates/tallow/tests/payments/shortfalls.rs`, is marked as expected to
fail. It runs the real commands.
