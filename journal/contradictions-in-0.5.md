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

## Not settled

In the others, one page states a rule and another its exception: X28, X34, X38, X39, X41, X42, X44, X58 to X67, X69 to X71, X75, X78 to X80 and X82.
We changed neither side.
