# What the archive believes: names, and objects that it cannot read

## The problem

Testers (models) found nine bugs with two causes. The archive took facts from listings, so whoever could add a name could [abort the stores](bugs/ebb-8-a-stray-name-aborted-the-stores.md)
or [send the log where no restore looks](bugs/ebb-14-a-stray-name-moved-the-log.md). And one object's read error failed whole calls: [payments](bugs/cairn-4-one-old-object-stopped-payments.md),
[scrubs](bugs/cairn-5-one-piece-ended-all-scrubs.md) and [restores](bugs/cairn-7-real-bit-rot-blocked-a-restore.md). Both rules now live in `storage/archive/src/objects.rs`.

## Names

**A listed name counts only once its object has opened under the archive's key.** Every object was already sealed under its name, so no format changed.

| Option | Outcome |
|---|---|
| Bound the numbers that a listing may yield | Not built. It mends the two crashes, and leaves stray bases, notes, drafts and marks of scrubs, each of which a unit test showed to stall something or to fake completeness. |
| Read each small object at every look | Chosen. A look already read one header for each base, and now reads its manifest too. |
| Remember which names were authentic | Not built. It saves those reads, but two nodes could then disagree about one listing for as long as they run. |

The log's end needs more, since a damaged last object is no more authentic than a stray. A bad object that directly follows the last sound one takes up its number, and counts as damage, as before. Any name beyond a gap is ignored, [even if it is unreadable](bugs/digger-5-an-unreadable-stray-stopped-payments.md).
Skipping "a short run" of numbers, as the report proposed, would still let a stray end a chain. A last object that is damaged, after one that is missing, now passes for a stray. The [leader's marks](bugs/ebb-7-the-logs-end-vanished-unseen.md) expose that.

The notes of single pieces are still taken by name. They only say what to read or upload again, and there can be very many.

## Unreadable objects

**The error is never interpreted.** An object is unreadable if two reads fail while the bucket lists it and reads another.

| Option | Outcome |
|---|---|
| Add a cut body, 503 and `InvalidObjectState` to the list of errors of one object | Not built. The next server will have another. The list, which had `InternalError` and `EIO`, is deleted. |
| Ask for an absent name, to tell an outage from a bad object | The first design. A server that refuses every read of content can still say "no such key", and the alarm would then have advised deleting the log's last object. |
| Read the probe or a neighbour, and list the object | Chosen. The listing is needed since a failed read does not show that the object exists, and both the leader and pruning rely on that. |

An unreadable object is still never damage ([field-9](bugs/field-9-a-passing-error-passed-for-damage.md)). It gets the note *worn*, which makes a new base due and leaves the archive complete. So the core system does not wait, and nobody is offered to skip it.

To count no worn base towards the two that pruning keeps would have been one line. But a bucket with one passing error a week would then never be pruned. So pruning stops only while a kept base has a piece with no readable copy, or an unreadable index.

## Costs

- A look makes one more small read for each base and note, and one for the log's first object until that is pruned. With 24 ranges that is about 50 reads of 50 bytes, every 10 to 15 s for each node. The traffic at the target's size is unchanged to three digits.
- A read that fails takes up to four more calls. When the whole bucket hangs, a read takes up to 30 s to fail, where it took 10.
- A passing error that outlasts four reads of one object costs a base: one range is read from disk, and at most that piece is uploaded.

## What remains

A new leader still waits for a *last* object of the log that it cannot read, since that may be a recovery's fence or ahead of every disk. The leader that wrote it goes on.
