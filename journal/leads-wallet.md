# Leads about the wallet

| Lead | Outcome |
|---|---|
| A customer's text that names a file is read as that file | True: [text-1](bugs/text-1-a-customers-text-names-a-file.md). |
| A backup's open deal does not read again whether its invoice is paid | Fixed: that is [asked before each step](paid-once.md). |
| A snapshot's `rescan` can end while a swap that it awaits is unanswered | Fixed with copy-1. The random histories have that case. |
| `restore`, run again, ignores a new `--url` or `--ca` | Fixed: either changes the line, as `gateways` does. |
| A proxy's JSON 400 passes for a refusal | Fixed: [shop-6](bugs/shop-6-a-proxys-400-is-final.md). |
| A proxy's other replies pass for the bank's | Two did: [line-1](bugs/line-1-a-proxys-200-records-a-deposit.md) and [line-2](bugs/line-2-a-proxys-code-of-five-digits.md). By reading, every other 200 needs its own fields or a signature. |
| A race's rival that gets 12001 clears its question and leaves the shelved swap | Dismissed by reading. Only a restore is dropped so, and a deal that shelves a swap asks for none. |
| Spare outputs share secrets across keysets; 0.3.0 misreads their evidence | Gone with spare outputs. A payer or `verify` of 0.3.0 does not read a [mark](marks.md) either, which the changelog says. |
| Balances of backups stayed too high until `rescan` | The copy went unnoticed, which the fix of wallet-10 ends. For a snapshot the manual says so. |
| `receive` cannot open cdk-cli's `--use-p2bk` tokens | Not promised: status 1, and the token is unharmed. |
| cdk-cli overflows on a coin of 2^63; Nutshell fails on locked sends with a fee | Their own. Not followed. |
| A mark can push a lock's witness past its limit | Dismissed by reading. The lock would then not open, and `mark::add` leaves such a witness as it was. |
| A proxy that alters a mark makes a sale look stolen, even on the invoice's own outputs | True by reading, and left. A wrong mark must count against outputs, or wallet-known-8 returns. No money moves. |
| An old token that repeats a lost swap uses up a snapshot's new invoice | True by reading, and as before marks, when it used up that invoice's outputs. |
| `balance` gives 0 for a blocked sale or `settle` whose one retry is lost | A sale with stale coins now gives 4: [stall-7](bugs/stall-7-a-frozen-sale-expires-behind-status-zero.md). The rest is dismissed by reading: fresh coins outlast the manual's year, and a `settle` gives 4 from its deadline. |
| A token after `%`, or written `CashuB`, is passed over | Fixed: [mart-3](bugs/mart-3-a-token-after-a-percent-sign.md). |
| Lines joined by `</div><div>`, `&gt;&nbsp;` or RTF's `\par` are "damaged" | Left. The status is 1 and the token is unharmed; the wallet reads no markup but line breaks. |
| A path is refused as seed words | Fixed: [mart-4](bugs/mart-4-a-path-is-taken-for-seed-words.md). |
| A sale waits for a rival swap however stale its token is | True by reading, and left. The rival has the same invoice or the same counters, so the wait is what keeps the invoice paid once. The payer can take the token back. |
| A sale beside a scan can land on a lost invoice's outputs | True by reading, and left: the scan has yet to say where those are. That invoice is then collected on others if it is recalled, and otherwise its token gets 3. |
| Market seed 7201002, at 77a663b7: a first sale gets 5, "another may have paid" | The trace fits the manual's limit. The one wallet that was lost went back to a snapshot, made sales on other outputs after a rotation, and only then scanned. A snapshot cannot tell which invoices it wrote after the rollback. The judge excuses the refusal in that case, but not this 5, and was left as it is. We did not check which of the lost wallet's coins matched. |
