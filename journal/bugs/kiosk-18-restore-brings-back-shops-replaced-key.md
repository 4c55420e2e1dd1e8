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

**What is open.** A snapshot of the whole disk keeps its stamp, and has the very bytes of a server that was only stopped. Nothing on that machine can tell.
The bank could, if a new key used up a name there. That takes a swap, so a shop without coins or without its bank could not replace a leaked key. It was not tried.

**Tests.** `a_restore_does_not_bring_back_a_replaced_key`, and `a_snapshot_does_not_bring_back_a_replaced_key`, which is expected to fail.
