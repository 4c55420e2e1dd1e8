# sluice-2: another copy of `treasury/` refused the same token and order

The new coins' secrets were random, and only `treasury/redeemed/` had them. A second host or a backup exited with 3, which says that the token is worthless.
If the first disk was lost before the holder had the new token, the money was lost too.

| Option | Verdict |
|---|---|
| Say that `redeemed/` must be shared and backed up | A backup is always older than the last redemption. |
| Derive the outputs for the sum of the coins that are sent, as `issue` does | A copy cannot tell which coins were sent, since status says `SPENT` both of those and of coins that were spent before they expired. |
| **Derive one output for each old coin** | Chosen. Its secrets follow from the treasury key, the token, the order, the old coin and the new keyset. |

The command asks the bank to restore those outputs, in each listed keyset, for each coin that is spent or refused and of which the folder has no record. It saves and prints what it finds.
The cost is that the new token has as many coins as were redeemed, so its holder pays the fee that the old coins would have cost.

**Test.** `a_folder_without_the_record_gives_the_same_token_for_the_same_order_alone` has a spent coin in the token, and a change of the active keyset between the runs.
`a_wallet_that_is_not_run_gets_its_money_back_after_its_keyset_is_archived` had demanded the refusal. It now demands that of another order, and counts the fee from the new token's coins.

## A new key, or a new witness

The first fix left two ways to the same refusal.

| The repeat had | Cause | Rule now |
|---|---|---|
| A later treasury key | The search derived the outputs from today's key alone. | It also tries each key that a rotation has left in `treasury/`. New coins still come from today's key. |
| A newly made witness | The witnesses were part of the request, so that a locked coin's payer was not shown the result. | They are no part of it. A result is shown only to a token that opens each coin which paid for it, as the command checks itself. |

`issue --order` still searches under today's key alone. The thief of an old key could have issued under an id that it guessed, and the search would then pass the thief's coins off as new ones.
A redemption that the search finds has taken the holder's coins already, so showing it costs the holder nothing.

**Tests.** The last steps of `a_folder_without_the_record_gives_the_same_token_for_the_same_order_alone` and of `a_payer_is_not_shown_the_token_that_its_payee_was_given`. Both failed before.

## Still open: the record is lost, and so is the key or the keyset

A copy without the record exits with 3 in two cases, and its message names both. These were the arguments that neither can be fixed.

- **It lacks the key that made the new coins,** as when `treasury/` was lost and replaced. The token and the order are then all that it has. Whoever could find the coins from those alone could spend them, as their payer could by guessing the order.
  Paying anew is no way out: the bank's records are the same whether or not the holder got the first token.
- **The new coins' keyset is archived,** which by default is over two years later. Its outputs' records are deleted, and [the promises](../../docs/promises.md#further-promises) end there for a retry and a restore alike.
  The old coins' records keep only a hash of the whole redemption. A copy could guess which coins went together and test that hash, but a token of 100 spent coins has 2^100 such sets.

**A second model beat both arguments,** so these cases are open bugs. Neither design below has been built.

- **The key.** A new `treasury/` has more than the token and the order: it has the present key, which the payer lacks. The secrets could come from a key that no rotation replaces, kept in the vault, or by signers that use it only for the present treasury key.
- **The keyset.** On real processes, the bank answered a redemption's retry with its first signatures after the new keyset was archived, and a wrong guess with 11001. So a copy could try the whole token under each archived keyset.
  Nor need it guess among 2^100 sets, since coins that went together have the same spend id on record. It would need calls for that grouping, and for an archived keyset's public keys.

**No test yet** is marked for them.
