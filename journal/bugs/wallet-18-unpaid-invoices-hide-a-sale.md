# wallet-18: unpaid invoices hide a lost sale from the probe

**Found by** a tester of the wallet (a model).

**How it showed.** A snapshot wrote 96 unpaid invoices, the first on the counters of a sale that its lost self had made. The probe after the rotation
missed it, and 500 expired.

**Cause.** Only the latest 750 unsigned counters were remembered.

**Fix.** All are remembered until their keyset is archived, and are saved as runs. Counters that 0.3.0 has forgotten stay so until a `rescan`. The first
fix kept the bound, and probed the older half before forgetting it. That was wrong: see [purse-5](purse-5-an-early-probe-forgets-open-invoices.md).

**Cost.** The state grows by about 14 bytes for each run of unpaid invoices, and the probe by a request for every 62 counters. The files' version is 4.

**Test.** The wallet was rewritten since, and an invoice now takes no counters, which `unpaid_invoices_and_refused_tokens_leave_no_counter_unsigned` guards. `a_copy_that_nobody_announced_finds_later_income_at_its_next_swap_or_the_next_rotation` has the snapshot.
