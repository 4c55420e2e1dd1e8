# signet-1: after a loss, one order gets a second token

**Found by** a tester of the fix of [basket-1](basket-1-after-bank-accepts-loss-shops-words.md) (a model). That fix caused it, and no release has it.

**Steps.** Back up every disk and `treasury/`. Run `tallow issue 100 --order 7`. Put the backups back, run `recover --accept-loss=0`, and repeat the order.
It prints another token, and a wallet receives both. If the bank's backup has the order, or before that fix, the token is the same.

**Cause.** An order's secrets follow from its id and the active keyset. The loss takes the order's name, and the recovery replaces that keyset.

| Option | Why it fails |
|---|---|
| Leave the keyset out of the secrets. | One plain secret under two keysets is two coins. |
| Look for the first token's outputs or serials. | The loss took the outputs, and the token may not be spent yet. |
| Have the command refuse the repeat. | With the name and the record both lost, it looks just like a new order. |
| Let a treasury's named swap issue into a keyset that a loss retired. | Not tried. It changes what signers and sequencers admit. |

**Fix.** A loss [opens no keyset](../no-new-keyset-at-a-loss.md) any more. We had first kept it, since basket-1 needs no repeated order. But its coins can be found again, and a second token cannot be taken back.

**Test.** `an_order_that_the_bank_and_the_treasury_have_both_lost_gives_the_same_token`.
