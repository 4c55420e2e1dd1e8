# scan-4: a search of a retired keyset costs a disk read for each unsigned output

**Found by** `tallow-sim 13 --market` at df8bf16b.

**How it showed.** Stuck while Proving. From 30 s to 86 s wallets waited for restores, and only 463 of 1,858 were answered in time. No money was at risk.

**Cause.** Every wallet asks about 300 unsigned outputs of each keyset that retires. Stores merged a retired epoch's outputs without a filter, as if restores were rare.
So 175,000 of 253,000 bulk look-ups went to disks that were 16 times slower than usual: 280 s of reading. A keyset retired every 10 s, about as fast as the searches ended.

**Fix.** Such runs get a coarse filter. That costs 10 bits of disk for each output. It is among the first to be dropped from memory, so it displaces none that payments need.
A store that is short of memory still reads the disk, as it does for runs that were merged before this change or after their epoch expired.

**Wrong guesses.** With each of these the seed was still Stuck, at least after some small further change.
- Exempting restores from the gateway's shedding of 82d9992a, or bulk reads from 28fb6ab3's rule on copies.
- Sending bulk reads to the quickest replica.
- One walk at a time, or no halving, after a 503.

**Test.** `a_search_of_a_retired_epoch_for_unsigned_outputs_seldom_reads_the_disk`. The seed now ends at 45 s, after 378 restores.
That proves less, since the fix moves its faults, as it may in any seed in which a keyset retires.
