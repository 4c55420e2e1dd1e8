# Pooling

A recovery used to keep one history, and [glean](gleaning.md) what else belonged to it. Five rounds of fixes each left another case in which a spend on a sound disk was given up.
One rule replaces them: **every committed record in reach is kept, whichever history leads.** The [manual](../docs/recovery-rules.md#merging-histories) says what an operator sees.

## Why not a plain union

A model of ten small worlds showed four ways in which that is wrong.

| Idea | What breaks | So |
|---|---|---|
| Keep uncommitted records too | Restore signs any output on record, so a dead claim and its committed rival both get signatures. | Tails are judged claim by claim. |
| Refuse both spends of a contested coin | A payee's coins are burned. | The first record stands, and a retry succeeds by any input. |
| Replace the books with a recount | They forget coins whose range is lost. | The lead's books are only raised. |
| Compare digests to save copying | Each takes a full scan, and seconds of a fork touch most slots. | A donor is skipped only by its history. |

## Four stages

Each is a module of `admin/src/recover`, and the middle two are pure functions.

| Stage | Gives |
|---|---|
| Survey | An `Inventory`: what each node and folder holds. |
| Choose | A `Choice`: the lead, the rivals, and the doubts. |
| Plan | A `Plan`: each slot's source, the lots that it reads, the loss, and the new ledger. |
| Carry out | Fences, has the lots read, judges the tails, seals the donors, and begins the generation. |

## Where the code differs from the model

| Choice | Why |
|---|---|
| A tail's kept claims are pooled, inputs first. The model commits them again. | One path serves both, and needs no leader. If it is interrupted, the inputs make the next run keep the outputs. |
| The lead's own log is cut before its first dropped claim. | Its books must not count that claim. |
| Tails are read even with a proof that nothing is lost. | Seed 221 of `two-zones-back` lost a commit that only another log's tail held. |
| A store keeps the mark of its last write. | A fork that only idled, which is the usual one, is then not read at all. |
| A loss's `intact` stays a real position. The model writes 0. | Otherwise every store that was down would have to be read whole. |
| A recovery *seals* each donor that it has read. | Only a sealed node may drop its data. Any other cannot know that its records were taken. |
| A store forgets its seal if it gets more records. | In seed 15 of `lone-zone`, a sequencer that the recovery never heard fed a sealed store. |
| A removed node that runs is read directly, until some node remembers its removal. | Backups of a whole bank then need no copying of folders. |

## Costs

- A store of another history is read whole while payments wait.
- A store that returns from before a loss no longer refills by itself, if it may hold what the loss took. An operator must run `recover`.
- A sequencer's seal is only in memory. If it restarts before it rejoins, `recover` must be run again.
- After a recovery that may have lost records, a refusal reads every input.

## Times

One run of `bench/aged_bank.py --records 100000000 --memory '1 GiB' --rates 1000 --steps recover`, with the release build of 6da1c039. Each store had 105 million records in 4.3 GB, dropped from the page cache twice a second.
All nodes shared one disk that wrote 290 MB/s, and 32 cores with other work at a load of about 40. No payments were offered during the recoveries.

| From the command's start to its exit | Seconds |
|---|--:|
| Every log is lost | 2.1, 2.4, 2.4 |
| Two zones are restored, and one is silent, which it awaits for 3 s | 4.4 |
| That zone's fork is pooled, and the books recounted for at most 30 s | 80.6 |

Payments resume before the recount. How much of the 80.6 s they waited was not measured.

## The judge

It reads the disks of stores as they are sealed or join a later generation, and demands each committed record that any node in reach held. The simulated operator gives the folders of removed nodes.
