# Where the manual of 0.5.0 disagreed with itself

A reader (a model) listed the promises of `6da1c039`, and numbered 84 places that narrow one or contradict another page. We went through the
contradictions by reading today's pages, and for X74 and X81 the code. Nothing was run.

## Mended now

| Id | Was | Is |
|---|---|---|
| X11 | Retries hold for 30 days, but that is a setting. | The promise names the setting. |
| X29 | A lone zone answers every retry. | It answers those that it knows to have committed. The rest is the open bug kb-35. |
| X35 | The alert's advice emptied the one store that might be right. | It sends the operator to the rule that tells which is. |
| X36, X37 | Nodes enforce each folder's list of commands. | They enforce the wider powers in the table of thefts. |
| X40 | A keyset signs until its `final_expiry`. | That date bounds only its expiry. |
| X45 | A stolen store or sequencer need only be replaced. | The archive's secrets must be too. |
| X50, X68 | Receipts verify against `pubkey`, as a thief's do. | They verify against the newest successor. |
| X74 | One signer's stuck disk fires `TallowPaymentsStopped`. | It takes all of them. With one, payments clear. |
| X81, X83 | A melt quote's `expiry` was not explained, and `load` promised every mint all its shapes. | Both are stated. |

## Settled before

The rewritten manual, or a fix, had already removed X20 to X23, X25, X26, X30, X31, X33, X76, X77 and X84.

## The stronger promise stands, and the bank breaks it

Each is in the README's known issues: X24 (load-6, load-9), X27 and X72 (load-1, 4, 5), X32 (kb-17), X43 (sync-2, loss-2), X57 (kc-13) and X73 (blink-3).

## One page had the rule, and another its exception

A later reader (a model) settled these by reading today's pages, and for X62 and X80 the code.

| Id | Verdict |
|---|---|
| X28 | The promise of one round trip now names its exceptions. A bucket, or a voter in another zone, is a second trip away. |
| X34 | With an archive no payout that was read is lost, and both pages say so. Without one, that is kb-17. |
| X38 | A slow disk loses more than 100 ms of marks, and the promise says so. A node could stop answering instead, which would turn slow syncs into an outage. It matters only in kb-8. |
| X39 | The stronger stands. Since relic-5, such a keyset's coins get a 503 after an unknown loss. |
| X41 | Both hold. Log time may lag, and locks are dated from that time with its `lag`. |
| X42, X82 | The sentences are gone. Clocks that are ahead together are kb-30. |
| X44 | The rule now links to its exception. |
| X58 to X60 | The stronger stands, and stock wallets break it: kc-26 and spec-12. |
| X61 | The stronger stands, and a copy breaks it: kc-12. |
| X62 | Both are refusals. A token of frozen coins is not kept, and 404 comes only if the bank knows no payment of the order. |
| X63, X64 | Money that is owed back passes a limit, so the page says that `outstanding` can be exceeded. "A swap" is now a swap of coins. |
| X65, X66 | What 0.4.0 dropped and 0.1.0 never recorded cannot come back. The changelog lists both. Deposits that a loss renumbers are kb-23. |
| X67, X70 | The core system's API now has one page, which says what is signed, and that 403 is no answer. |
| X69, X71 | Each page now has the other's exception. |
| X75 | The stronger stands, and HAProxy breaks it: kb-45. |
| X78, X79 | The schema was right: an event's `order` is null, and a withdrawal can fail. |
| X80 | Both hold. Every command that needs the bank starts to refresh old coins, and `balance` is the one to run for that. |
