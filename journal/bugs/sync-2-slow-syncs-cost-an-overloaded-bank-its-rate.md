# sync-2: slow syncs cost an overloaded bank a part of its rate (open)

**Found by** `bench/lossy.py --loss 0 --round-trip 2 --sync 1000`, after the fix of [sync-1](sync-1-slow-syncs-collapse-a-light-load.md).

**How it shows.** A bank that can do about 6,000 wallet-shaped payments a second was offered 10,000, and every sync took 1 s. It cleared about 70% of its ceiling in three runs, against a bound of 90. At 4,000 a second all cleared.

**Cause.** Most of it seems to be the measurement. The generator shares the bank's cores, and builds, checks and retries there. In one pair of runs on eight cores without IFMA, the same overload cleared 6,400 a second with quick syncs and 5,700 with
slow ones, which is 89%. The seconds still swing between 700 and 12,600.

**Test.** `overloaded_signers_keep_busy_through_syncs_of_a_second` offers simulated signers twice their best, and they clear 96 or 97% of it in three seeds. Its first version cleared 80%, and a longer horizon did not help: its clients gave up after 2 to 10 s, and
a payment there takes over 3. Real clients that impatient lose as much.

**It is not only the measurement.** The benchmark now gives the bank six cores of its own. Offered 12,000 a second, about its ceiling, it was clearing only 2,000 to 6,000 after 40 s of slow syncs, in two runs. On shared cores it cleared 76%.
Those builds had two faults that are gone: a [floor that could stay too low](../timing-syncs.md#what-went-wrong-on-the-way), and [repeated pieces](../lossy-links.md#asking-again). It has not been run on a quiet machine since.

**A lead.** At 4,000 a second on a busy machine, where all cleared, one signer repeated 33,000 to 53,000 reads for about 30,000 payments, and its gateway moved thousands to other signers. By reading, a moved payment
is told to read at a position that has not committed, and then asks its store every 40 ms until it has.

**On a quiet machine** of 32 cores we ran it three times with `--rate 14000 --overloaded`, and cut each run off at 80 s, before its verdict. Over 40 s after the load had ended, each still cleared only 2,200 to 3,800 a second, and 7,600 to 29,000 payments waited.
That was not traced, and no fix was tried.

**Since gateways hold requests,** one run on the rig did not collapse. At 9,000 payments a second, which kept its fronts 83% busy, syncs of 1 s cost about 4 s of payments at first. The last ten seconds cleared 8,500 a second, with no 503, and the longest wait was 20 s.
That load is near the ceiling and not past it, and the benchmark above was not run again.

**No sure test:** only `bench/lossy.py --sync 1000` shows it.
