# The wallet as a library

## The problem

The bank is for millions of phones, and only a Linux command could settle a lost payment, prove who was paid, or renew coins. A trial had built
the core for WebAssembly, with a disk in memory and a loop of its own. It left three traps: browser storage is asynchronous, two tabs or a backup make two
wallets, and a restore at a bank with 18 keysets uploaded 9.8 MB before it ended.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Who drives the core | Each language, given requests and answers; or the commands' own `Online` | `Online`, made asynchronous as `Driver`, over a `Link`. It holds the rules of patience and of which request matters, which took many bugs to get right. The commands block on it. |
| Storage in a browser | The pages of redb's file; its rows; or the origin's private file system, in a worker | Rows. An app can supply a map of text anywhere, a payment writes a few of them, and no worker is needed. redb stays in the module, in memory, so reads take one path. |
| When rows are stored | After each turn, or before anything leaves | Before each request, and before a call returns. A failed write drops the wallet, which is then read again. |
| Two tabs | One owner and the others refused; a shared worker; or turns | Turns, by a Web Lock for each call. A random revision tells a tab that another has written. Each write also compares it, so nothing is added to storage that was cleared during a call. |
| Storage in Node | The wallet's folder, LevelDB, or Node's SQLite | SQLite. Node cannot lock a folder, and LevelDB would be a native dependency for browsers' users too. The price is Node 22.13, and a file that the commands cannot open. |
| Noticing a browser's backup | A stamp, or the bank's answers | The bank's. Nothing in a profile escapes a backup. So `renew` probes, and a token that an earlier call began is confirmed before it is handed out again. That query ties the token to its payer, on a retry only. |
| Results | A type for each call, or one record | One record, since UniFFI has no generics. TypeScript narrows it for each call. |
| Amounts in JavaScript | `number` or `bigint` | `bigint` out, and either in. A token can be worth more than 2^53. |
| Python | PyO3 or UniFFI | UniFFI, which also generates Kotlin and Swift. Its generator costs about five minutes of processor time to build. |
| Where the bindings live | The workspace, or one of their own | Their own, so that the bank's build and tests compile none of their tools. |

A payment that has no saved swap lives only in memory. A command forgets it by exiting. A library would have made it at its next `renew`, after another tab had said
that there is no such payment. So each call drops such drafts.

## The restore

An output is about 170 bytes, and a walk ends after 3,000 unsigned ones, in each keyset.

| Option | Upload before a payment | |
|---|--:|---|
| The whole scan | 9.8 MB | |
| A gap of 300 everywhere, and a second scan later | 0.9 MB, by arithmetic, for an empty wallet | A swap could meet counters that a server had used past a longer gap. |
| **The active keyset whole, the start of the others, then the rest** | 0.66 MB | It only reorders one scan, so it cannot miss more. |

The whole scan now takes 10.3 MB, since the payment made during it has the end repeated. The first pass has a budget of 4,700 outputs, so a long history
in old keysets cannot push it past a megabyte. A long one in the active keyset can. Our first rule, 64 unsigned counters in requests of 64, needed two requests for
every keyset that had a coin, and ran out of budget. The commands and the merchant keep their order, which looks first for the coins that expire first.

Half a megabyte is the floor while outputs travel as JSON and the gap is 3,000. Of each output, 66 bytes name its keyset in hex. A binary restore would
need 33 bytes an output.

## Size and speed

One run for each line, in Chromium 156 on a busy AMD EPYC. Times are medians of the main thread's processor time.

| Build | gzip | Five coins, warm | As a page's first call |
|---|--:|--:|--:|
| Optimised for size, with the curve's crates at full speed | 2.4 MB | | |
| libsecp256k1's small tables | 1.25 MB | 26 ms | 130 ms |
| Its 32-bit limbs, since WebAssembly has no 128-bit product | 1.21 MB | 23 ms | 111 ms |
| The same without `wasm-opt -O1`, which we then dropped | 1.22 MB | 25 ms | 105 to 110 ms |

### A page's very first call

**It is not shown to meet the target of 100 ms.** A trace of it counted 723 functions that Chromium compiled on the main thread as each was first called, which took about half of the time. The engine
also built its table of the generator, with some 1,100 inversions. The rest of the profile is flat.

We made four changes. The machine had ten times more runnable threads than cores, and one build's median moved by 20 ms with that load, so only the runs of one pair may be compared. Each line is one run, with seven first calls.

| Pair | Build | gzip | Warm: median | Opening: median, worst | First call: median, worst |
|---|---|--:|--:|--:|--:|
| 1 | Before | 1.24 MB | 25 ms | 109, 144 ms | 118, 130 ms |
| 1 | libsecp256k1 in place of the engine | 1.12 MB | 25 ms | 109, 129 ms | 107, 125 ms |
| 2 | The same | 1.12 MB | 24 ms | 97, 116 ms | 100, 115 ms |
| 2 | And `opt-level = "z"`, which inlines less | 0.98 MB | 27 ms | 99, 103 ms | 96, 105 ms |
| None | And rows in a map in place of redb's tree, and no outputs blinded ahead | 0.99 MB | 27 ms | 114, 135 ms | 113, 134 ms |
| 3 | Before, at a load of 230 | 1.24 MB | 21 ms | 88, 124 ms | 97, 109 ms |
| 3 | All four, at a load of 410 | 0.99 MB | 26 ms | 105, 138 ms | 107, 123 ms |

Only the smaller module is certain, and the first change's trace: 668 functions in 47 ms, against 723 in 63 ms. The last two changes have no measured gain. redb's commits were 7% of a first call's profile, and the benchmark's payments have
no change, so they blind nothing ahead. Three alternating runs on a quiet machine are still to be made.

A section of compilation hints, which would compile on other threads, changed nothing: Chromium 156 reads it only behind a flag. A worker would free the main thread, but not shorten the computing that the target counts.

## Wrong guesses

- **A list of keysets that is three seconds old is fresh enough.** The benchmark rotated the bank's seed, and an open wallet called the next token another bank's.
  Such a verdict now needs a list from the same call.
- **An app gives an id and an invoice that belong together.** A tester gave a restored wallet another order's invoice. `settle` took that other payment back, and `receive`
  credited an order of 100 with 5. `settle` now asks the bank whether the two are paired, and `receive` derives the invoice's id from the order's.
- **A folder's lock keeps other processes out.** A forked Python child inherits it, and its writes destroyed the database. A wallet now works only in the process that opened it.
- **An app can keep a deposit's id.** A browser evicts that with the wallet. The example now numbers its deposits by amount.
- **SQLite guards its file.** An app that copied the file ended its own POSIX lock, and a flipped bit reached the core. The lock is now on a second file, and each row has a checksum.
- **A melted token means that the money was paid out.** A restored wallet said so of a rejected payout. Its `settle` now asks for the `withdraw` to be repeated.
- **Making words is quick.** The search for marked words took 0.5 to 2.2 s on the page's main thread. It now yields after each 32,768 candidates.

## What is left

The commands share the driver, the folder, the delivery of payment requests and the wording. They still turn an order's standing into a report by themselves, and ask for a new
wallet's bank by their own code. A host tries one gateway at a time, and does not hedge. The simulator's market does not use the first pass. With a trial change by which every other life of a wallet did, its first 200 seeds passed. The words are stored unencrypted unless the app gives a [storage key](bugs/kc-14-wallets-are-not-encrypted.md). No phone, and no browser but Chromium, has run any of this.
