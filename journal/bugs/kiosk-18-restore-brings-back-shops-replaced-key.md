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

**A shop without a coin** cannot make that swap. The order then ended, and was not tried again when coins came, though the manual said so. The server now keeps a list of the keys that
the bank has not heard of, and tries every ten seconds while the shop has a coin. `--new-key` waits for the swap, and prints `bank_knows`.

**The new key brings the news too.** A key is now its number and a tag from the seed. A call with a genuine later key ends the copy's own key, also with no coin and no bank. Money reaches an empty shop through
orders, and the owner's first new order is such a call.

| Option | Why not |
|---|---|
| Accept the later key | It may have leaked and been replaced in its turn, and would then gain a copy that never knew it. |
| Number the keys 1, 2, 3 | A key that a restored copy makes would be below those that were lost, and any of those could end it. The number is the time. |
| Exit with 4 until the bank knows | An empty shop could never succeed, nor could step 1 of a restore. A script would drop the only copy of a key that is in force, and try again for ever. |
| The bank keeps a name for nothing | Anybody could fill its stores. |

## What has no fix

The key was replaced, the bank was never told, a snapshot is served, and nobody has shown it a later key. The old key then works.

**Proof.** Take two runs. In one, the server stops at the moment of the snapshot and starts again. In the other it goes on, replaces the key, sends the bank nothing, and is lost. From the start onwards
both have the same disk, the same answers from the bank and the same callers. The first must honour the key, or no server could restart without an operator. The second must not.

**Tests.** `a_restore_does_not_bring_back_a_replaced_key`, `a_snapshot_does_not_bring_back_a_replaced_key`, `a_key_that_was_replaced_in_an_empty_shop_is_told_to_the_bank_after_its_first_sale` and
`the_first_call_with_a_later_key_ends_the_key_of_a_snapshot`. `a_snapshot_that_neither_the_bank_nor_a_caller_can_correct_does_not_bring_back_a_replaced_key` is expected to fail.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Let a new key take effect only once the bank knows.** The second run then cannot happen. But a leaked key would go on working on the live server for as long as the shop is empty or the bank is away, with no restore at all.
- **Have another shop on the server make the swap.** That helps an empty shop on a server that has a funded one, at the other shop's cost. It does nothing while the bank is away.
- **Keep the key's number outside the snapshot.** The bank and the callers are all that is outside, and both are now used.

**Verdict:** it stands, given that a leaked key must be replaceable at once.
