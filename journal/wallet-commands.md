# What the wallet's commands promise

## The problem

`receive` tried to exit with 0 exactly once, which no process can do ([wallet-known-7](bugs/wallet-known-7-a-sale-is-never-reported.md), [snapshot-1](bugs/snapshot-1-a-snapshot-reports-a-sale-again.md)). But scripts that follow the
manual of 0.4.0 ship on 0, so a repeated 0 would have them ship twice.

## The choice

`--order` changes the meaning, and nothing changes without it. The core knows only outcomes. What it takes to give one 0 is the command line's own: a stamp that shows a folder to be a copy, and the set of tokens that are begun and not reported.
A flag on every cleared token was the other way. The set needs no row for each sale, and a copy can strike out at once whatever had cleared.

| Case | Gives | Why |
|---|---|---|
| `pay` or `send --order`, once the token is collected | The token, and 0 | `balance` now closes collected payments by itself. That must not change what a repeated command gives. |
| The same, once `settle` has taken it back | 3 | A 0 would hand out a void token. |
| `receive --order` with another amount than the invoice's | 3, where a plain `receive` gives 1 | It is other terms, and no retry changes it. |
| `backup` over a folder | Only over an unused backup of the same seed | A mistyped name would otherwise destroy a wallet. |
| A memo in CSV that begins as a formula | An apostrophe before it | Quotes alone do not stop a spreadsheet. Guarding every memo would spoil ordinary ones for programs. |

A backup that is made of hard links now shares the database itself, so a command locks that file as well as the folder.

## A long history

`examples/fill.rs` gave a wallet a million paid sales, which is two million orders and 1,976 MiB. Commands on it and on a new wallet then took turns, 21 times each, against `tallow dev`. These are medians, from a development build on a 32-core machine
with a load average over 100, so only the ratio means anything. redb's debug assertions were off.

| Command | New: wall, CPU | A million sales: wall, CPU |
|---|--:|--:|
| `invoice --order` | 76 ms, 13.5 ms | 69 ms, 14.6 ms |
| `receive --order` | 164 ms, 33.2 ms | 161 ms, 35.3 ms |
| `send` | 131 ms, 29.4 ms | 131 ms, 31.7 ms |
| `balance` | 74 ms, 14.4 ms | 72 ms, 15.5 ms |

`history --csv` took 4.0 s. The first command after the filling took 2.3 s, since it read every new event for news to tell, as the first after an import does.
