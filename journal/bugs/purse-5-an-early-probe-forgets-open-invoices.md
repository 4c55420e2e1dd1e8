# purse-5: an early probe forgets open invoices

**Found by** a tester of the fixes to the wallet (a model).

**How it showed.** A snapshot missed the later payment of an invoice that was open when it was taken.

**Cause.** The first fix of [wallet-18](wallet-18-unpaid-invoices-hide-a-sale.md) forgot old counters after one look. But an open invoice can be paid
after that.

**Fix.** The early probe is gone, and no counter is forgotten.

**Cost.** That of wallet-18.

**Test.** The wallet was rewritten since, and an invoice now takes no counters, which `unpaid_invoices_and_refused_tokens_leave_no_counter_unsigned` guards. `a_copy_that_nobody_announced_finds_later_income_at_its_next_swap_or_the_next_rotation` has the snapshot.
