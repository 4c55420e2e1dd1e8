# awning-15, kc-8: the words make again a payment that an earlier release had settled

**Found by** a tester of the merchant's server (a model), in 2 of 75 runs under random faults, and by a reader of the documents (a model). It is fixed for every folder that lives to be upgraded.

**How it showed.** A server of 0.5.0 called a refund `returned` before it had a token. The shop was upgraded, lost and restored, and put that refund again. It was then made.
In the same way the words paid again an invoice that 0.3.0 had paid, and missed a locked token of 0.4.0.

**Cause.** Those releases told the bank nothing that the words could find again, so only the folder knew.

**Fix.** A shop whose row is from 0.6.0 or earlier goes through its payments once (`orders/upgrade.rs`). It asks the bank about each name that may be missing, and uses up the unused ones, five to a
swap of one coin. It passes a payment only when the bank calls its name used, so a crash or a second upgraded copy loses nothing and pays no second fee.
An old locked token is taken back a week after the upgrade. Doing that at once would cancel a payment that is simply on its way.

## No fix exists for a folder that was lost before the upgrade

Take two runs of 0.3.0 with one seed. In the first it pays invoice A, of 21. In the second it pays invoice B, of 21. That release's swap has no name and no note, and its outputs are the
next counters, so both runs send the bank the same bytes. The folder is lost, and the words are given invoice A. They must refuse in the first run and pay in the second, and nothing that they can
reach differs. For a payment that 0.5.0 called off, the second run is one in which it was never asked for: that release sent nothing. The secrets of a locked token of 0.4.0 were random.

Ask the payee before paying an old invoice from a restored wallet. A payee that still has its folder refuses the second token, which stays the payer's.

**Tests.** The wallet's `upgrade.rs`. `the_words_do_not_pay_again_what_a_release_without_names_paid` is the lost folder, and is expected to fail.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Have restored words answer "unknown" for an invoice in the form of 0.3.0.** That release can also pay today's invoices, and can be run at any time. So the words would have to say it of every invoice, and could pay none.
- **Look among the signed counters for a token of the invoice's amount.** Invoices A and B have the same amount, so it finds one in both runs.

**Verdict:** it stands.
