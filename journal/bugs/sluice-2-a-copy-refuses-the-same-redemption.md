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

## What is left

- A copy without the record still exits with 3 once the treasury key is replaced, or the new coins' keyset is archived. `issue --order` has the same limit. The message says so.
- The same locked coins with a newly made witness count as another token, and get status 3. The first token still gives the result. The witness is part of the request so that a locked coin's payer, who has none, is not shown it.

**No test yet** for these two.
