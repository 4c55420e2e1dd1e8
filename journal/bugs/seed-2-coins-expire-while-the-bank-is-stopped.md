# seed-2: coins expired while the bank was stopped

**Found by** a search of 1,800 fresh seeds of the simulator's market (7000243, on b30c74f).

**How it shows.** The judge says that a wallet which is run often let 1,016 expire.

**Cause.** In that run coins last 36 to 42 s. The bank had no leader from 15.8 s to 41.4 s, through two recoveries, and log time stood still. It then
caught up, and passed the coins' expiry within 0.7 s. The wallet began its refresh at once, was refused because the active keyset had changed
meanwhile, and was too late with its second try.

So the trace shows no fault of the wallet. A stop does not put off expiry, and the judge excuses none that falls within one. With the default epochs
the bank would have to be stopped for about a year.

**Fix.** The market measures for how long the bank ran during the last tenth of each keyset's life. If that was under a quarter of the tenth, and a token or a careful user may have had coins of that keyset, the seed ends there, and only what was said until then is judged. The
measure is of the log alone, so no wallet can bring it about. `--coverage` counts such seeds. Excusing the expired coins and going on would have meant an excuse in five checks.

**Cost.** Such a seed has no final count.

**Test.** `only_a_stop_that_covers_the_last_tenth_denies_the_chance` replays the times of that trace. The seed itself has moved, and was not run again.
