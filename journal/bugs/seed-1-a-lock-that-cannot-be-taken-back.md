# seed-1: a locked token expires before its payer can take it back

**Found by** a search of 1,800 fresh seeds of the simulator's market (35203396230, on b30c74f).

**How it shows.** A payer asked for its uncollected token back for 31 s, got "not yet" each time, and then "expired".

**Cause.** The lock ended one second before its coins did. `Payment::check_lock` refuses only a locktime at or after the expiry, but a refund opens in
the second after the locktime. Any lock that ends very near the expiry leaves too little time.

**Fix.** A lock must end before the last tenth of its coins' life, which is when the wallet takes uncollected tokens back.

**Cost.** Such an invoice gets 1. With the default epochs no lock is that long.

**Test.** `a_lock_leaves_its_payer_time_to_take_the_coins_back`. It is scripted, so it depends on no seed.
