# shop-11: `tallow issue` made its money twice if it failed at its very end

**Found by** a tester of the commands (a model). It is what [treasury-8](treasury-8-an-interrupted-issue-is-made-twice.md) left.

**How it showed.** The last sync gave an error, or the run was killed in it. The same command was run again, and 14 had been issued for 7.

**Cause.** That sync comes after the saved swap is deleted. Its error became the exit status, which is mended: the run exits with 0, and warns that the file could come back.

**Without an id, no fix exists for the kill.** A run's last change to its folder comes before its exit. One that is killed in between leaves the same folder as one that has exited with 0, after which the same command must make new money.
Leaving the sync out would shorten that moment. But a power cut could then bring the file back after a 0, and the next run would give a second customer the same token.

**Fix.** `tallow issue --order ID`. The order's record is never deleted, so there is no last moment. Its swap has a name, so the bank refuses a second one from a copy of `treasury/`.

| Choice | Why |
|---|---|
| The name is a hash of the id, in a range that only the treasury may use | It must depend on nothing that a copy lacks: see [issue-2](issue-2-a-copy-with-a-new-key-issues-again.md). |
| The swap's secrets come from the present treasury key | A copy repeats the swap and gets the same token. Taken from a lasting secret, they would give a thief of the folder every later token. |
| The amount is not in the name | Another amount must be refused, not issued. |

**Cost.** A file for each order, for ever. A copy that lacks the record, after the treasury key is replaced or the keyset archived, gives 3 and no token.

**Tests.** `an_order_is_issued_once_though_its_run_is_killed_at_any_sync_or_as_it_exits`, `an_order_keeps_its_token_and_its_amount_in_a_folder_that_has_gone_back`.

**Since 0.7.0** every issue [has an id](trail-19-without-order-receive-says-do-not.md), and the path that failed is deleted with its test.
