# pocket-8, pocket-9, pocket-24, pocket-30, pocket-39, spec-5, spec-20, basket-3: `pay` misread what became of a request

Testers of the wallet (models) found these. The tests are in `crates/tallow/tests/payments/requests.rs`, each with its id.

| Id | How it showed | Cause |
|---|---|---|
| pocket-8 | A repeat took back a payment that had printed `paid`. | Only some accepted posts were noted. The others were posted again, and a refusal settled them. |
| pocket-9 | A payment that had come back was "already paid". | The note was read before the payment's record. |
| pocket-30 | A reusable request gave 0 and a spent token. | Only a post left a note. |
| pocket-24, spec-5 | A proxy's 404, or a payee's 303, took the coins back for good. | Any other status counted as a refusal. |
| basket-3 | A refused token that a thief had spent gave 0. | `pay` used the statuses of `settle`, for which `taken` is a success. |
| pocket-39 | A silent payee held `pay` for 20 s. | An attempt's limit ignored the patience. |
| spec-20 | A payee's private certificate brought the advice to give `--ca`, which does nothing there. | Payees got a gateway's message. |

`pay` now reads the payment's record first, notes every accepted post, and never repeats one. Only a 4xx with a JSON
object is a refusal. After one, only receipts that show the payee's own spend give 0. spec-20 has its own message, tested in `tls.rs`.

## What was rejected

- To take a 303 for acceptance. A login proxy sends one too, and `paid` would then be false and never be put right.
- To give 3 for every refused token that is spent. A stock payee marks no swap, and refuses the retry of a post whose
  reply was lost. Its payer would pay twice. That case is `untraced`.
- To trust the wallet's `--ca` for payees. The bank's authority could then pose as any of them.

## Cost

A payee that refuses in plain text, or accepts by a redirect, gives 4, and its payer needs `settle`.
