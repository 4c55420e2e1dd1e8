# sync-2: slow syncs cost an overloaded bank a part of its rate (open)

**Found by** `bench/lossy.py --loss 0 --round-trip 2 --sync 1000`, after the fix of [sync-1](sync-1-slow-syncs-collapse-a-light-load.md).

**How it shows.** A bank that can do about 6,000 wallet-shaped payments a second was offered 10,000, and every sync took 1 s. It cleared about 70% of its ceiling in three runs, against a bound of 90. At 4,000 a second all cleared.

**Cause.** It is not traced. The seconds swing between 100 and 9,000, so signers' threads may idle while their room is full of payments that await a commit. The load shared the bank's cores, and its retries took some of them.

**Test.** No sure test yet. The simulator has no trial with both slow syncs and starved signers, and that is the place to begin.
