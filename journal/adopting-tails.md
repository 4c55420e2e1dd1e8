# A tail's claims go through the new log

## The problem

A log's *tail* is the entries that it does not know to be committed. It can hold the only copy of an answered spend, so a recovery must keep most of it.
Up to 0.6.0, a recovery from the stores had its sources pool those records before the new generation had committed anything. A store cannot take a record back.
So an interrupted recovery left stores with claims that no history had committed, or with half of one.

Five bugs had this one cause: [bobbin-4 and loom-2](bugs/bobbin-4-an-abandoned-recovery-commits-a-tail.md), [weft-1](bugs/weft-1-a-repeated-recovery-commits-half-a-tail.md),
[cleat-1](bugs/cleat-1-a-verdict-outlives-the-store-it-rests-on.md) and [weft-3](bugs/weft-3-a-tail-loses-its-outputs.md). Each fix added a guard, and a tester then found the case that the guard missed.

We first had the simulator read every store's disk at each seal, and fail on a record that no history had committed. On the old code that failed 2 of 12 seeds of `rival-generation`.

## The rules

1. **A store holds only committed records.** The kept claims are *adopted*: they go into the new log as repair claims. A former log ends at its last known commit.
2. **They are in the same write as the generation's first entry.** So no leader can commit the generation without them.
3. **Until they commit, they are a tail.** The next recovery judges each again, as the entry that first held it. If it drops one, that log cannot lead, since the books that the log begins with may count the claim.

The lots of tails went, and so did the order of inputs before outputs, the stores that `recover` gave up by itself, one refusal, and two fields of a store's note.

## The options

A model of three logs and six stores played 300,000 random stories under each set of rules. It had one keyset, and no fees or melts. These are the stories that broke a promise, with retries that mend and [drift](drift.md) in every row but the first.

| Rules | Refusal undone | Honoured twice | Half a tail | Spend denied |
|---|--:|--:|--:|--:|
| Those of 0.6.0 | 50 | 31 | 505 | 158 |
| **All three** | 0 | 0 | 0 | 0 |
| Stores take tails | 2 | 9 | 525 | 0 |
| A former log keeps its tail | 2 | 13 | 118 | 0 |
| The new leader appends the claims later | 390 | 2,025 | 1 | 81,733 |
| No second verdict | 3 | 10 | 0 | 0 |
| Keep only the leading log's tail | 0 | 0 | 0 | 494 |
| Cut every range back to one position | 58 | 206 | 0 | 7,177 |

## What the model did not show

The first four came from reading the prototype, and the last from the simulator.

- **Adopting only what the sources lack can lose a confirmed spend to one disk.** The recovery erases the old tail, and the one source that had the record may die before its peers have copied it.
  So claims are adopted whole. A record that is there already is repeated only if it is equal in every byte, and stores drop their summaries, which would count it twice.
- **A second verdict needs the claim's first entry.** Judged as a new claim, a spend that a mark shows to have committed would be dropped once its deadline had passed. One whose output a returning store
  holds would clash with itself. So the recovery's entry names the origin of each adopted entry.
- **The outline of a generation that has not committed is no evidence.** It covers the old tail, which made the same claim in another log pass for committed.
- **A store at the generation's first entry has the parent's books, but not yet its last records.** `Adoption::after` says from where. Without it, an interrupted recovery that lost nothing stated a loss
  when it was run again, and a source took itself to have records that only another store had.
- **A generation that began at position zero let empty stores pass for complete,** though its source had pooled records. That was wrong in 0.6.0 too. See [zero-1](bugs/zero-1-empty-stores-follow-a-log-from-zero.md).

We had planned a count of repair claims, since a recovery compares copies by their totals. It was not needed: the totals count every write, and the books are derived from them.

## Cost

Each voter writes the kept claims once, and the order that begins a generation carries them. A recovery makes two rounds of lots fewer. A checkpoint holds one mark for each adopted entry. Payments pay nothing.

A store that 0.6.0 left with a tail's records cannot tell them from its others. No recovery reads it, and it fails the check of `tallow upgrade`.

## Tests

`recover::tests::adoption` in `admin`, `adoption` in the sequencer's group tests, and the simulator's disaster `abandoned-tail`. That kills up to three recoveries in a row before they commit, and takes away disks and nodes in between.
