# ebb-12: a lost reply loses the money, if the wallet sleeps until the keyset is archived

**Open.** Only its message is fixed. Found by a tester (a model), with short epochs. By default the sleep must last over two years.

**How it shows.** A swap clears, and its reply is lost. The wallet next runs once the keyset of its outputs is archived. The order is `untraced`, the balance lacks the money, and the treasury has nothing to redeem.
The message said "If this wallet did, the money is in its balance", which was false. It now says when that money is lost.

**Cause.** Archiving drops a keyset's outputs and spend ids, and keeps 12 bytes of each spent serial.

**Why neither the wallet nor the treasury can mend it.** A payer gives a payee a token. Each then saves a swap of its coins, the payer to take it back, and neither hears a reply.
In one run the payee's swap clears, and the payer's is refused. In the other it is the other way round. Nobody spends the new coins, and their keyset is archived.

The two runs leave the same wallets, since neither wallet heard anything. They leave the same bank: the same tombstones, and the same totals. So any procedure does the same in both.
If it pays one party, it pays the wrong one in one run. If it pays both, it makes money. If it pays whoever asks first, every past payer can claim every token that it ever handed over.

Nobody else has tried to beat this argument yet.

**What would mend it.** The bank would have to keep more for ever, for every spend. This was not built.

| Keep | Then | Cost |
|---|---|---|
| A hash of the spend id in each tombstone | The treasury checks the saved request against it, and redeems the outputs whose serials have no tombstone. | A forger can try requests offline, so the hash needs a secret key and at least 8 bytes. A tombstone has 12, and tombstones are most of an old bank's disk. |
| A tombstone for each output, with its amount | The wallet shows a secret and its blinding factor, as it does after a revocation. | Over twice the tombstones |

Either changes the stores' format, and helps no keyset that is archived already. An operator who wants longer can raise `retry_window`.

**Test.** `a_swap_that_cleared_unheard_keeps_its_money_once_the_keyset_of_its_outputs_is_archived`, which is expected to fail.
