# kiosk-18: a restore brought back a shop's replaced key

**Found by** a tester of the merchant server (a model).

**How it showed.** Take a backup, replace a leaked key, and serve the backup. The old key withdrew all the money.

**Cause.** The key's digest is in the backup. The server noticed the copy, but doubted only its coins.

**Fix.** In a folder that turns out to be a copy, every refund's call and each `PUT` of a withdrawal gets 503, `restored`, until the operator runs `tallow merchant resume`.
Reading a refund is held too, since it shows a token. The hold is saved with the new stamp, so it outlasts a restart. Sales go on.

| Option | Why not |
|---|---|
| `backup` marks its copy | It misses plain copies, and the backups of 0.5.0. |
| Hold whenever the stamp does not fit | A crash in the middle of a write does that too: 4 of 4 at a limit on the log's size. So a folder whose stamp [fitted before the wallet removed it](booth-3-a-failing-disk-passes-for-a-restore.md) is not held. |
| Confirm each shop's key | A server has thousands. |

**Cost.** One more command after each restore, and after a move to another disk.

**A snapshot of the whole disk** keeps its stamp, and has the very bytes of a server that was only stopped. Nothing on that machine can tell, so the bank is told.
`configure --new-key` saves, with the new key, an order to use up a name that follows from the seed and the old key. That takes a swap of one coin, which the server makes
as soon as it can. The key is replaced at once, whatever becomes of the swap. After each start, a shop's first refund or withdrawal asks whether its key's name is used, and if so all get 503, `restored`,
until the key is replaced again. This also stops a backup that was resumed without a new key.

**Its cost.** A swap's fee for each new key, and one round trip after each start. If the bank is away then, those calls get 503, also for a payment that is saved or has ended.

**What is open.** A shop that has had no coins or no bank since the replacement has told nobody, and its snapshot brings the old key back. No fix is possible for one
without a bank, since all that knew is on the lost disk. One without coins would need the bank to keep a name for nothing, which anybody could then fill it with.

**Tests.** `a_restore_does_not_bring_back_a_replaced_key` and `a_snapshot_does_not_bring_back_a_replaced_key`.
`a_snapshot_does_not_bring_back_a_key_that_was_replaced_while_the_shop_had_no_coins` is expected to fail.
