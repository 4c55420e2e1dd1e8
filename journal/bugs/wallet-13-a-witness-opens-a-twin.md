# wallet-13: a thief with no key spends a locked token, for the price of 1

**Found by** a tester of the wallet (a model).

**How it showed.** The thief bought a coin of 1 with the locked token's secret, under the other keyset that signs, and gave it to the shop. The
shop's `receive` signed the secret, status published that witness, and the thief spent the real coin of 1,048,576 with it. Stock wallets were open too.

**Cause.** Two sound decisions that are unsound together. A `SIG_INPUTS` signature covers only the secret, which assumes that a secret is spent once.
We file serials by keyset, so that a look-up touches one epoch, and called one secret under two keysets "two coins, each paid for". That is true of the
value, and false of the lock. The simulator drew such twins, but its judge had the same belief as the bank.

**Fix.** A locked secret is spent once across all keysets. `Spend::read` adds a look-up of every epoch and of the tombstones for each locked input, and
a hit bars the spend with 10001. So do two twins in one request. The leader needed no change: its table of recent writes goes by key alone, so a claim
whose twin commits after the read is sent back.

| Choice | Why |
|---|---|
| Only locked inputs | For every input, a bank with archived epochs would read up to three blocks of tombstones a coin. Plain twins harm nobody. |
| An added look-up, not a replaced one | A look-up of all epochs gives only the newest record, so the retry of the older of two stored twins would be refused. |
| Tombstones count | The cheap twin's keyset can be archived while the dear one's still spends, and the thief keeps the witness. |
| 10001, not 11001 | After "already spent" a wallet of 0.3.0 asks status by keyset, hears "unspent", and swaps again for ever. |
| Twins in one request are judged after the read | The check for repeats runs before it, and would refuse the retry of such a spend that 0.3.0 stored. |

**Cost.** One more look-up for each locked input, outside the batched filters. A plain coin pays nothing. Theft becomes destruction: a payee who signs
the cheap twin kills the real coin, as at any Cashu mint. That remainder is twin-1.

**Tests.** `a_published_witness_opens_no_second_coin`, `a_twin_whose_keyset_is_archived_still_counts` and `locked_twins_are_not_spent_together_or_in_a_race`
failed before. Three more in the same file guard retries and plain twins. The simulator now draws locked twins on purpose, and its judge fails a run in
which both are spent: see the mutant `LockOpensOnce`.
