# ebb-12: a lost reply lost the money, if the wallet slept until the keyset was archived

**Fixed.** Found by a tester (a model), with short epochs. By default the sleep must last over two years.

**How it showed.** A swap cleared, and its reply was lost. The wallet next ran once the keyset of its outputs was archived. The order was `untraced`, the balance lacked the money, and the treasury had nothing to redeem.

**Cause.** Archiving drops a keyset's outputs and spend ids, and keeps 12 bytes of each spent serial. Nothing then showed which swap had spent the coins.

## The argument that there was no fix

A payer and its payee each save a swap of one token, and neither hears a reply. We argued that the bank ends in the same state whichever swap cleared, so that it cannot know whom to pay, and that only larger tombstones could help.

A second reader, a model, found the gap. The bank keeps the *names* of sales for ever, so the two states do differ. Signers also keep archived keys, and answer any retry that a record proves.

| Option | Verdict |
|---|---|
| Believe a name that the wallet derives from its swap. | The spend id does not cover names. A past payer could put the name of a made-up swap on a real swap of 1, and be paid for every token that it ever handed over. |
| Also check the tag in that name's record. | A tag is 4 bytes of a public hash, so the payer finds a fitting swap offline. |
| Keep a keyed hash of the spend id in each tombstone. | It would serve stock wallets too. But it needs 8 more bytes for each coin, and a new format for stores. |
| Keep a tombstone for each output. | Over twice the tombstones, and a new format |
| **Let a swap ask for a record whose key the bank derives from the spend id.** | Chosen. Only that spend can write it. It is filed like a name, so no format or message changes. |

## Fix

The wallet gives each swap one more name, which asks for a [lasting record](../../docs/protocol.md#lasting-records). A signer that finds an input archived looks at that record, and signs again if it is there. The coins have expired by then, and the treasury redeems them as it does any others.

The wallet now sends a saved swap however old it is, and falls back on a restore only once the bank has said `archived`. Since the wallet then gives its outputs up, the signer first catches up with the leader.

**Cost.** Each swap of Tallow's wallet, library or merchant server adds one record that is never deleted, as a name without an expiry does. That is also one more look-up and one more write. A shop's sales had left only names that expire.
The load generator does not send the name, so its figures leave this out.

**What it cannot reach.** A stock wallet, or a wallet or bank older than 0.8.0, leaves no such record, and for those swaps the two states really are the same but for names that a payer can forge.
Nor does a swap that already has six names. That takes a restored wallet which receives a token for both an order and a lost invoice, or the upgrade of payments from before 0.6.0.
`an_unheard_swap_that_left_no_lasting_record_keeps_its_money_once_it_is_archived` is expected to fail.

**Tests.** `a_swap_that_cleared_unheard_keeps_its_money_once_the_keyset_of_its_outputs_is_archived`, `of_two_unheard_swaps_of_archived_coins_only_the_one_that_cleared_has_the_money`,
and the signer's `only_the_spend_that_left_a_lasting_record_is_a_retry_once_its_inputs_are_archived`, which tries the forgeries and a lagging store.
