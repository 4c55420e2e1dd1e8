# seed-2: coins expired while the bank was stopped

**Found by** a search of 1,800 fresh seeds of the simulator's market (7000243, on b30c74f).

**How it shows.** The judge says that a wallet which is run often let 1,016 expire.

**Cause.** In that run coins last 36 to 42 s. The bank had no leader from 15.8 s to 41.4 s, through two recoveries, and log time stood still. It then
caught up, and passed the coins' expiry within 0.7 s. The wallet began its refresh at once, was refused because the active keyset had changed
meanwhile, and was too late with its second try.

So the trace shows no fault of the wallet. A stop does not put off expiry, and the judge excuses none that falls within one. With the default epochs
the bank would have to be stopped for about a year.

**It is open,** as a fault of the judge, which has not been changed.

**No sure test.** It took one seed in 1,800, and any change of code moves the seeds.
