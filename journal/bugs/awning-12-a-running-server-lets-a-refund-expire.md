# awning-12: a running server lets an uncollected refund expire, at a bank whose coins live under about 20 minutes

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** At a bank with `--epoch 10s --spendable 25s`, make a refund and leave the server running. Its coins expire, and it is `failed`.

**How bad.** Only with very short lives.

**Cause.** A deadline does not wake the shop, which idles 60 to 120 s.

**Fix.** A shop wakes at its next deadline. A first try set that in `take_back_overdue`, where the reset of the idle time would have undone it.

**Cost.** Two rows are read in each upkeep.

**Test.** `a_running_server_takes_back_a_short_lived_refund`.
