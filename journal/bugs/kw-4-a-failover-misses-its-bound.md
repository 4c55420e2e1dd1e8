# kw-4: a failover can miss its bound under a light load

**Open.** On real processes, about one failover in eight misses the promised 150 ms and six round trips, by up to 40 ms. The simulator meets the bound.
[The page on sequencers](../../docs/sequencers.md) has the figures.

**No sure test:** only `bench/lead.py` shows it.
