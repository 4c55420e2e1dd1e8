# A wallet that has been rolled back

## The problem

A wallet's outputs follow from its seed and counters, and the bank answers a repeated swap as a retry. So an old copy of a folder can
replay its lost future without one refusal. It hands a second payee the first one's token. A new invoice gets the outputs of a paid
one, so the old token seems to pay it. Income that the lost wallet received is never found, and expires.

Our first design only reacted to refusals. In the market simulation with snapshots, 24 of 300 seeds then failed in these ways.

## Options

| Option | Verdict |
|---|---|
| At each start, ask whether the next counters are signed | Rejected. Successive queries overlap, so the bank could chain all of a wallet's swaps together. |
| At each start, ask the status of every coin | Rejected. The bank would see a wallet's serials together, before they are spent. |
| Note when a file of the folder last changed status (its `ctime`) | Chosen for the command line. No copying tool keeps it, and it costs the bank nothing. A snapshot of the disk, or a tool that skips unchanged files, does keep it. |
| Before a swap, ask the status of the coins that it spends | Chosen. The bank learns nothing that the swap would not tell it a moment later. |
| When a keyset stops being active, ask once about its unsigned counters and the next 200 | Chosen. The wallet will make no new outputs there. |

Each of the three starts the same scan as a restore. The status query, the bank's time and one more file raised `receive` from 15 to
22 ms and `send` from 14 to 19 ms (medians of 60 and 30 runs on a loaded machine). A long-running server could skip the query once it
has scanned.

## What the simulation found afterwards

- A payment that waited for the bank's time put its checked coins back and chose others, so spent coins stayed in the purse. That was
  5 of 400 seeds. It now keeps them, and checks any new choice.
- The query after a rotation covered only each invoice's first counter, and missed a coin on a counter that the copy had used for
  something else that was never signed. It now covers the latest 750 unsigned counters.
- A restored wallet that was handed its own uncollected token counted those coins twice.
- A replayed token that cleared a snapshot's new invoice was called a repeat, which says that the invoice is paid. The wallet cannot
  tell whether it wrote an invoice before or after the snapshot, so it now refuses such a token.
- A list of keysets from a gateway that was cut off made a scan pass over a live keyset. A scan now skips only expired ones that
  are not listed, and asks for the list again once a gateway has answered it.
- The query after a rotation took the wallet's own swaps in flight for a copy's, and began scans that had no cause.
- A snapshot from the middle of a scan finished that scan after a rotation, and took it for the query of the old keyset. What its lost
  self had received there expired. A scan now stands for that query only in keysets that were inactive when it began.

## A token that the lost wallet received

A copy's swap of such a token is refused, or answered as a retry, and both ended as "refused" though the money was in the purse. The
receipts name the spend, which is a hash of its inputs and outputs. So the wallet tries each run of the counters that only a scan showed
to be signed, and calls the token a repeat if one fits. It searches the latest 20,000, since anybody can hand in a spent token.

With `--invoice`, a repeat says that the invoice is paid, and outputs alone cannot show that: a snapshot writes a new invoice on those
of a paid one. So the wallet says it only of a token that is locked to the invoice, or of an invoice that the folder held when it was
found to be a copy. That is wrong for a snapshot that wrote such an invoice and was then copied before anything gave it away. It then
gives status 5 for that invoice, and never 0.

## What is left

A snapshot's balance is the snapshot's until one of those signs appears, or its owner runs `rescan`. A scan cannot tell the coins of
an uncollected token from change, so it counts them, and whoever spends first has them. Swapping everything would settle that, but
would charge every restore a fee and void tokens that are on their way. Nor can a scan find a swap that the lost wallet had sent and
the bank commits afterwards. A second scan does.
