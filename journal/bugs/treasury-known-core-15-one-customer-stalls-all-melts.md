# treasury-known-core-15: one customer stalls every other customer's melts

**Found by** a tester of the treasury (a model).

**How it showed.** After 10,000 melts of 1, a melt of 1,024 got a 503 until the core system acknowledged.

**Cause.** There is one limit for all customers, by count.

**It is open.** No fix has been tried. Customers are anonymous, so room could be kept by amount: then filling it costs as much as the melt that is kept out.

**Test.** `ten_thousand_melts_of_one_do_not_stall_a_large_one`, which is expected to fail.
