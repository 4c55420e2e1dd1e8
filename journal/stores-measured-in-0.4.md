# The stores, as measured up to 0.4.0

These runs were made before blocks were [packed](old-data.md).

## The engine, measured

The store had 520 million records in 13 epochs with filters, and 100 million tombstones from 100 more: 21.3 GB. Every answer
was checked. To stand for a store far larger than memory, the measurement evicts whatever it reads or writes from the page
cache at once. The fill does not.

```sh
cargo run --release --example full_store -- fill DIR
cargo run --release --example full_store -- measure DIR
```

The machine was a 32-core Intel Xeon virtual machine with ext4 on a virtual disk, whose host may cache reads. It was busy with
other work, at load averages of up to 120, so counts are exact and times are rough. Ranges cover two measurements, or the 13
epochs of the fill. The figures leave out the [locator](#status-by-serial-alone).

| | Measured | Target |
|---|---|---|
| Disk for a one-coin payment | 78.5 bytes | 90 |
| Disk for an archived serial | 9.13 bytes | 10 |
| Memory for a filtered key, with its index | 2.11 bytes | 2.5 |
| Memory for any other row | 0.16 bytes a serial, 0.06 an output, 0.03 a tombstone | 0.25 |
| Resident memory, with 1,100 MB of filters and indexes | 1,212 MB at start, 1,452 MB at its peak under load | The budget of 2,147 MB |
| Disk reads for a key of a swap | 0.002 to 0.005 | 0.05 |
| Disk reads for status by Y alone | 2.5 unspent, 1.0 spent, 2.2 archived | 4 |
| CPU to look up and insert a key, flat out, with its flushes and merges | 0.75 to 0.96 µs, of which 0.36 to 0.50 on the store's main thread | About 1 |
| The same at 50,000 payments a second, with no page cache | 1.6 to 2.0 µs, of which 0.76 on the main thread | |
| Bytes written for each byte kept, with 20 million payments an epoch | 3.5 to 3.8 | |
| Opening | 0.2 s, and 0.7 to 1.5 s until every filter is loaded | 10 s |
| Recounting, on one thread | 9 to 10 million rows a second | |
| Exporting and importing, on one thread | 4 million rows a second | |

With all 500 million records in one epoch (`--archived 0 --live 1 --live-payments 250000000`), on an idle 8-core AMD EPYC, a
key took 1.06 µs and 0.008 reads, and was written 5 times. Turns of 128 payments took 0.26 ms at p99 and 15 ms at worst.
Resident memory peaked 534 MB above the filters and indexes.

## Status by serial alone

A status query names no epoch. For the epochs that no longer issue, a store keeps a locator, which says which of them to search. It builds
that in the background when an epoch retires, and after an upgrade or a copy. Until then it searches those runs one by one.

Each epoch here had 100,000 payments, and a tenth as many coins spent after it retired. There were no tombstones, which add up to three
reads. Everything was in the page cache, and the machine was busy, so counts are exact and times are rough.

```sh
cargo run --release --example full_store -- status DIR --epochs 64 --payments 100000
```

| Live epochs | 4 | 16 | 64 | 256 |
|---|---|---|---|---|
| CPU for an unspent coin, with filters, µs | 0.22 | 0.32 | 0.38 | 0.46 |
| Blocks read for a spent coin, with filters | 1.8 | 1.9 | 2.0 | 2.0 |
| For an unspent coin, with no filters at all | 7 | 6 | 4 | 7 |
| For a spent one | 10 | 11 | 10 | 13 |

## A full bank against an empty one, measured

Two banks ran on the same virtual machines (AMD EPYC), in three zones 2 ms apart, and were loaded in turn. Each zone had 6
cores for its sequencer, signer and gateway, and 2 cores and 8 GB for its store, with `memory = "2 GiB"`. One bank's stores
started empty. The other's had 500 million records in the active epoch, which is 19.6 GB. Payments were one-coin, over HTTP/2,
and every signature was checked. Network speed varied from run to run.

```sh
cargo run --release --example full_store -- prefill --payments 250000000 DATA_DIR   # on each stopped store of a new bank
tallow load run --dir BANK --http2 --rate 50000 --duration 25s --audit 0.02
```

`bench/aged_bank.py` now makes such a comparison on one machine.

| | Empty | Full |
|---|---|---|
| p99 at 50,000 a second, in three runs | 24.6, 18.1, 19.5 ms | 20.1, 17.3, 21.0 ms |
| p99.9 in those runs | 45, 26, 43 ms | 32, 26, 61 ms |
| Cleared a second when offered 400,000 for 4 s, in two runs | 222,000, 224,000 | 232,000, 223,000 |
| A store's resident memory, at its peak | | 1,650 MB |
| From starting a killed store until it is ready, with a cold page cache | | 1.1 to 1.2 s |

## Merges, archiving, moves and rebuilds, measured

The machines were as above, with `memory = "512 MiB"`. Each store began with 400 million records in one epoch: 15.7 GB, with
800 MB of filters. Epochs were active for 2 minutes, spendable for 20 more and archived 3 minutes later, so that epoch went
through its whole life under load. The load spent only recent coins. All 62 million payments cleared, with every proof checked.

```sh
cargo run --release --example full_store -- prefill --payments 200000000 DATA_DIR
tallow load soak --dir BANK --http2 --rate 50000 --duration 420s --audit 0.02 --json report.json
```

| At 50,000 payments a second | Seconds | p99 of the median second | Of the worst | Seconds over 50 ms |
|---|---|---|---|---|
| None of the following | 689 | 21 ms | 116 ms | 7% |
| Merging the whole shelf of outputs (4.3 GB), on all three stores | 20 | 25 ms | 60 ms | 5% |
| Merging the whole shelf of serials (11.4 GB) on one store, and half of it on another | 34 | 20 ms | 80 ms | 3% |
| Archiving 200 million serials, on all three: 15.7 GB became 1.8 | 30 | 21 ms | 74 ms | 10% |
| `tallow apply` moves half of a store to a new one: 8.3 GB in 49 s | 50 | 20 ms | 72 ms | 6% |
| It moves that half back: 8.5 GB in 67 s | 68 | 26 ms | 91 ms | 3% |
| A store that lost its runs rebuilds: 17.9 GB in 100 s | 90 | 20 ms | 88 ms | 4% |

Each was done once, on shared hosts. Without any of them, the median of a stretch ranged from 18 to 33 ms, so an effect of
less than about 10 ms would not show. The worst stretches came just after a rebuild and after the archiving, while the stores
were nearly idle; their cause was not found.

Through a rebuild, the merge of the serials and the archiving, the three stores' resident memory peaked at 491 to 505 MiB, with
filters in memory for under a third of their keys.

**Give a store enough memory for the filters of its issuing epochs.** In a further run of 80 s they needed 600 MB, and one store
was repairing a third of its slots.
The median second's p99 was 46 ms, and the worst 97. No payment failed.

In that same state, `tallow apply` split both ranges and moved two thirds of a store to two new ones, which shared the load
generator's machine: 11.5 GB in 106 s, the first 90 of them under load. The median second's p99 was 52 ms before and 66 during
it, and the worst 162. No payment failed, and the new stores peaked at 411 MiB.

A store keeps to its budget even then. With `memory = "256 MiB"` and 200 MB of filters, two stores served a repair of 2 GB beside 20,000
payments a second, on one busy machine with their runs kept out of the page cache. They peaked at 242 and 221 MiB, and the repaired
store at 203. Beside 6,000 payments and 48,000 status polls a second, none passed 209. Smaller budgets have not been measured.

With a cold page cache, a store with two cores read 650 MB of indexes and filters in 0.36 to 0.80 s. The median of nine starts
was 0.57 s.

## A soak, measured

A bank cleared 50,000 one-coin payments a second for 1,900 s, with retries, rival spends and status polls on top. Each zone
was one 8-core AMD EPYC virtual machine, 2 ms from the others. Epochs were active for 20 s, spendable for 40 and retried for
20, so over 90 were archived. Nodes were killed, paused for 5 s and emptied, the leader twice, and a store came and went.

```sh
python3 bench/soak_machine.py --start-at $T machines/b 240:kill:b-store 780:empty:b-store > b.csv   # on each machine
tallow load soak --dir . --http2 --rate 25000 --duration 1900s --start-at $T \
    --retries 0.02 --rivals 0.002 --polls 0.02 2> load.log                                          # on two others
python3 bench/soak_plot.py --machines *.csv --loads */load.log > soak.svg
```

![Throughput, p99, memory and disk through the soak](soak.svg)

| | Measured, in one run |
|---|---|
| Payments | All 94,999,382 cleared. Every proof and every coin's status was checked, no promise was broken, and three audits passed. |
| Wait | p50 10 ms, p99 32 ms, p99.9 77 ms. The longest, 457 ms, was when the leader was paused. 90 of the seconds had p99 over 50 ms. |
| Memory of nodes that never restarted, in minutes 8 to 11 and 29 to 32 | A store 152 and 161 MB, a sequencer 133 and 150, a signer 70 and 75, a gateway 42 and 45 |
| A store's disk at the end | 293 MB of records, and 827 MB for 91 million tombstones. Merges briefly took up to 570 MB more. |
| A sequencer's disk | 200 to 300 MB |

The bump at minute 25 is an emptied sequencer that took 80 s to catch up, through a bug that has been mended since.
