# relic-4: a leap of log time hid the name of a paid sale

**Found by** a tester of the admitted bugs (a model).

**Symptom.** With every clock 800 days ahead, a sale that had been collected seconds before was collected again.

**Cause.** Stores keep names through a leap, but signers looked back only one period from log time.

**Fix.** A name is also looked up in every earlier period of the bank's life, where a deleted one counts as unused. Looking only in those that are kept would need the books, which signers lack.
A query of 1,000 names then has more look-ups than one read to a store may. That had been a 503, and now the signer splits the read.

**Cost.** From a bank's third period on, one more look-up for each name with every 388 days of its age.

**Tests.** `a_used_name_stays_used_while_log_time_is_years_ahead_until_it_is_deleted`.
