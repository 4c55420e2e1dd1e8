# tomb-9: a store with `memory = "64 MiB"` took up to three times that

**Found by** a tester of the stores (a model).

**How it showed.** After 125,000 payments and a refill, three such stores had reached 83 to 109 MiB. In ten minutes of moves and repairs they reached 132, 172 and 205.

**Cause.** A plan could give a store 16 MiB, but the program, a copy and a recount do not shrink so far. With 128 MiB and 1.2 million records, one run gave these peaks:

| After | MiB, on each of three stores |
|---|---|
| The start | 35, 34, 35 |
| The payments | 85, 82, 87 |
| An audit | 91, 88, 92 |
| A refill | 107, 120, 115 |

**Fix.** A plan is refused below 256 MiB, at which [a store kept to its budget](../stores-measured-in-0.4.md) while it served a repair of 2 GB. Keeping more back from the engine would leave it nothing at 64 MiB.

**Cost.** A plan with less must be edited. The flags `node --memory` and `dev --store-memory` still take any size, since benchmarks starve stores with them.

**Test.** A case in `crates/server/setup/tests/plan.rs`.
