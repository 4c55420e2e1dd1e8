# Circles of imports, and assertions

The crates import one way, but files inside them imported each other, so there was no file at which to start reading.

## What was counted

A circle is a strongly connected set of files. Each `use` and each path is followed through re-exports to the file that defines the item.
Tests are left out, and so is a child module's use of its parent, which is how Rust spreads one type over several files.

| | `6da1c039` | `e806e9cb` |
|---|--:|--:|
| Circles | 29 | 21 |
| Files in circles in `protocol` | 34 | 5 |
| In `merchant` | 25 | 0 |
| In `tallow` | 22 | 2 |
| In `load` | 17 | 0 |

## What worked

Each large circle was closed by a few items that lived above their users: `Position` beside the log's commands, `print` in the operator's
commands, the page of metrics beside the counters. Moving those down freed the rest. In `protocol`, the ledger's rules were also spread over
ten files that the ledger itself imported. They are now in `ledger/`, and all reserved epoch numbers are in `reserved.rs`.

## What did not

The same moves were tried in the fault checker and the simulator, and undone. They parted types from their only methods and made private
fields public. In the engine, moving the working memory out of `buffer.rs` would have exposed buffers that hold secrets, so the point types moved instead.

## What is left

- `http` (17 files), the sequencer (15) and the store (9) are the largest. A worker owns connections that call back into it, and a role's
  `Job` lists the work of the parts that spawn it. Breaking those takes a trait or a queue between the two, which is a change of design.
- The ledger and the payouts still call into `old/`, since a node that replays a log of 0.4.0 must reach the same books as one that converts its checkpoint.
- `Group` is still one type in 15 files, and the tests on real processes still have several rigs.

## Assertions

There is no `debug_assert!` in the code, and release builds check arithmetic for overflow. A node stops if it is about to

- replace a committed entry (the sequencer);
- apply claims whose outputs are worth more than their inputs (the ledger, on sequencers and stores);
- answer for a term that it no longer leads (the leader);
- sign for a spend that it did not verify, or sign an output that the committed claim does not record (the signer);
- take entries from the log while it holds pooled records, or go back within a generation (the store).

The signer's check is one pass over a claim's writes. Its cost was not measured by itself.
