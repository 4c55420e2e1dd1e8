# Where the documents of 0.3.0 disagreed

A reader (a model) listed every promise in the documents of 0.3.0, and found 25 pairs that could not both be true. Where the stronger sentence guards money, it is
a bug that the bank does not keep it, and that bug has a file of its own. Correcting a sentence closed none of them.

| | The two sentences | Settled |
|---|---|---|
| X52 | An accepted loss is the only exception; four cases cannot be detected, and a record can change before its checksum. | The promises name all of these. Each is a known bug: fork-known-3, 4 and 5, and operator-11. |
| X53 | Old disks never let a coin be spent twice; in some cases they do. | The README and the page on recovery name the exceptions, which are the same bugs. |
| X54 | Backups over ten minutes old stop the bank; some do not. | The bank was changed: the age of a backup no longer matters (operator-9 and 10). |
| X55 | A loss is no more than was stated; `recover` can understate it, and the amount covers no payout. | The first stands. The others are fork-known-3 and treasury-known-edge-11. |
| X56 | A 400 is for good; 10001 and 20008 are not. | The two codes refuse a signature and not a spend. The table of statuses now says so. |
| X57 | Send a 503 again; never send `archived` again. | The reason says when. |
| X58 | Status 3 never changes; a token that got it can clear later, or had cleared. | The first was a fault of 0.2.0, which the changelog of 0.3.0 tells how to mend. The second case is clients-4 and final-1. |
| X59 | Payer and payee learn for certain who got a coin; `settle` cannot always tell. | The first is a requirement, and the second is wallet-known-15. |
| X60 | Return the payment on 20006; only if your records agree. | The bank was changed: it signs that answer (treasury-known-edge-10). |
| X61 | Deposits have no gaps, and no number changes its meaning; numbers jump after a loss, and may be given again. | The gap is stated. A number that is given again is a bug: treasury-known-core-9b and mark-1. |
| X62 | Wrong clocks open nothing early; in three cases they do. | The manual names the cases. Nothing in the bank measures the time in them. |
| X63 | A lock opens only to its key; without refund keys it opens to anyone after its locktime. | The second is NUT-11's rule, and the promise now has it. |
| X64 | A keyset expires once; log time can go back. | Both hold, since an epoch's state only advances. The manual says what a refund then does. |
| X65 | One failure costs at most 500, 300 or 150 ms; up to 1,147 ms was measured. | 500 is the promise for a leader, 300 the checker's bound, and 150 a target. The misses are load-6. |
| X66 | 0.2.0 met 500 ms; it took 2,425 ms. | Both were measured, on different machines. The first now points to the second. |
| X67 | No slower payments while a node is down; p99 rose with a signer dead. | That bank had lost a third of its signing near peak. The promise now needs room for the load. |
| X68 | The storm's 16 s is a figure of 0.1.0; of 0.2.0. | Of 0.2.0, with every zone up. |
| X69 | After anything worse than a zone it stops; it may carry on. | It may stop. |
| X70 | Later releases roll out a zone at a time; stop every node. | The first was a forecast in the changelog of 0.2.0. Each release's own entry says how to upgrade to it. |
| X71 | A balancer must ask `/ready`; the shipped nginx cannot. | Its configuration now survives a rolling restart (leads-2). The manual says what it still cannot do. |
| X72 | Overload shows in `/ready`; an overloaded gateway stays ready. | It shows in the text, and the status stays 200, or a balancer would move the overload to the next gateway. |
| X73 | Backups of nodes are of no use; put one back. | A copy helps only if every replica is lost. |
| X74 | Every format has a version; `issued/*.json` has none. | Every format that a node reads has one. |
| X75 | Only the owner can read secrets; systemd's group can. | The manual names the group. |
| X76 | The OpenAPI file is of 0.1.0, and a page of payouts has only unacknowledged ones. | Both were out of date. |
