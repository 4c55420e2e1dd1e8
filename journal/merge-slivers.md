# Two stuck stores, and three costs that grew too fast

## The problem

Two of 4,100 market seeds ended as `Stuck`, and we had put that down to buffers of a few hundred bytes. That was the wrong guess.
In seed 1229 a store with 3,500 records ran 2,400 merges, held 650 parts of runs, and applied five log entries a second. In seed
3437 a rebuild took 43 s while both ends merged without pause, and the audit behind it ran out of time.

## Merges that made more merges

Printing each merge showed slivers: eight inputs, a few dozen slots wide, with one row or none between them. A merge is narrowed
until its inputs fit `run_bytes`, and each input was weighed by the whole blocks that it touches. So a sliver weighed as much as a
page, a merge of slivers was narrowed further, and each of its ends cut every input again. Nothing ever joined them.

We drove the engine alone on a simulated disk, with every task run to its end after each flush.

| Planner | Page as large as a run, 1,024 flushes: merges a flush | Files, for 87 runs' worth | Small pages, 4,096 flushes of a 16th of a run: merges a flush | Times a row is written |
|---|--:|--:|--:|--:|
| Whole blocks, cut anywhere (0.1.0) | 25, and rising | 2,654 | 1.6 | 11.4 |
| That, but reaching past the chosen parts to join neighbours | 17 after 605 flushes | 1,390 | 1.6 | 11.6 |
| Whole blocks, cut at halves, quarters and so on | 7.8 | 636 | 1.0 | 9.3 |
| Weighed by share of rows, cut anywhere | 2.9 | 119 | 1.6 | 12.1 |
| Weighed by share, cut at halves | 2.1 | 140 | 0.9 | 9.6 |
| **That, or by inner blocks if they weigh more** | 2.2 | 144 | 1.2 | 9.9 |

Joining neighbours was our first idea, and did nothing. The weight was the cause. Aligned cuts also help at a real store's
proportions, and replace a binary search with one line; their price is runs that are between half full and full, so up to a third
more files. The share alone would ignore witnesses, which can make a row twenty times its size, so the inner blocks count too.

## A scan that opened every run

Reading the copy's code for the second seed showed a worse cost, which no test was large enough to feel. Each chunk of a copy or a
recount read the first block of every run ahead of it on its shelf, and compared all their heads for each row. A scan now opens a
run when it reaches the run's first slot.

| Runs on a shelf of a million rows | 1 | 16 | 256 | 1,024 |
|---|--:|--:|--:|--:|
| Before, ns a row | 31 | 39 | 258 | 982 |
| After | 29 | 28 | 29 | 33 |

A terabyte is 2,000 runs or more, so the rebuilds and audits that we had measured on 20 GB said little about a full store.

## A recount that mostly waited

With the merges mended, the slowest of 300 seeds still took 73 simulated seconds, in two audits of 14 and 21 s. A recount took one
chunk for each job, and each job queues behind whatever else uses the background threads. A chunk is small because it must fit in a
message, and a recount sends no rows. It now counts 16 chunks in a job, and holds one mebibyte of rows at a time.

We left copies at one chunk a job. Their time is in proportion to their size, and four pieces already overlap.

## Tests

`merges_leave_no_slivers_whatever_the_page_size`, `a_chunk_reads_only_the_runs_that_it_reaches` and
`an_audit_takes_fewer_turns_than_a_store_has_chunks` count files, reads and turns. Each fails on the old code.

With all three changes and the market otherwise as it was, seeds `0..5000` pass. The longest took 40 simulated seconds of the 75 or
more that it may, and 5 took over 35. Before, 10 of the first 300 did.
