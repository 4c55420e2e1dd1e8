# kiosk-25, basket-2: a server opened a damaged folder in silence

Found by two testers of the clients (models).

**How it showed.** Without one `wallet.redb`, the server started without those shops. With a log that had lost its end, it lacked
confirmed sales, and could show a balance of 0.

**Cause.** Each loss looked like a write that a crash had cut short.

**Fix.** An empty file, `wallets/N.made`, records that a partition was whole, and the folder does not open if that partition's database
is missing. It lies beside the partition's folder, so it also shows the loss of all of that. Looking for leftover logs would miss a
backup, which has none. Folders of earlier releases get their marks at the first opening, and a loss before that is not seen.

A log now has an end marker from its creation and from each turn-over. If a replay finds none, the folder's stamps are removed before
the log is, so the folder counts as an old copy even after another crash. The server says so, and its shops scan. It cannot call the
folder damaged, since a power cut loses the marker too.

**Cost.** A scan after some power cuts. The lost orders must be `PUT` again, as after a restore, and the feed lacks them until
then: only the lost bytes had their ids. One loss was still not seen, until [ebb-11](ebb-11-the-loss-of-the-newer-log-file.md): that of the
whole newer file, while the checkpoint of the older is under way.

**Tests.** `a_folder_or_a_backup_that_has_lost_a_database_is_not_opened` and `a_log_that_has_lost_its_end_loses_no_sale`.

**The feed (basket-2).** It lacked the lost sales and said nothing. It now gets a `restored` event, after which the shop puts its open orders again and each comes back with its outcome.

**No fix brings those events back unasked.** Take two runs that differ only in an order's id, and cut the log to the same bytes in both. The id was only in the lost bytes. The bank has an HMAC of it under the seed,
which can confirm an id and cannot give one. So the two servers hold the same files, and the feed would have to name different orders. This breaks the assumption of
[the promises](../../docs/promises.md) that somebody remembers what a disk has synced and lost: here only the shop does.
`the_feed_keeps_the_sales_that_a_log_has_lost` is expected to fail.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Seal each order's id in the mark of its swap.** The bank gives a mark only to whoever names the token's coins, and those were in the lost bytes too.
- **Make the ids guessable, by numbering the orders.** The shop chooses its ids, and the feed must name those.

**Verdict:** it stands. The feed now says `restored`, which is all that the server knows.
