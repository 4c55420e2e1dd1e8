# Keysets of rival histories

[Pooling](pooling.md) keeps every history's records, and those are filed by epoch number. Two histories could give one number to different keysets, and then
[only one survived](bugs/pool-4-a-rival-keyset-is-stranded.md). Left alone, histories open the same keysets, since each follows from the one before. They part only at `rotate seed`.

| Option | Verdict |
|---|---|
| An epoch lists further keysets, which share its records and books. | The first guess. It creates no money: restore would sign one output under both keys, but both coins have one serial. It gives wrong answers, though. A record no longer says which keyset it is of, so a status or a signed receipt can name the wrong one. The two also expire at different times, and would share one stage, one freeze and one limit on forgeries. |
| The recovery gives the foreign keyset a fresh number. | Every record of it must then be refiled: in the donors' chunks, logs and archives, and in a source that is itself on the fork. A later recovery needs the same map for each earlier history. |
| **The numbers never meet.** | Chosen. Stores, books, receipts and the audit stay as they are, and no stored type changes. |

A new seed's first epoch is the highest number so far plus a hash of the seed and the time, between 10,000 and a million. A history that did not rotate cannot get that far:
10,000 epochs of 90 days are 2,400 years. Two that both rotated meet with a chance of about one in a million for each epoch that they opened apart, and `recover` then names the keyset that it cannot keep.
Numbers still rise, because stores give their memory to the highest first. The old kind of entry keeps its effect, since logs are replayed.

A number made from the time alone would be simpler, but epochs of a few seconds, as in tests, would meet all the time.

## Merging the lists

The result has the epochs of both. The bank goes on from the last two, so one history's must be put last.

| Case | Goes on from | Why |
|---|---|---|
| One has only got further. | That one. | As before. |
| One has left the seed that the other still uses. | The one that left it. The other's later epochs are retired. | The seed may be a thief's. |
| Both have new seeds. | The lead. The other's epochs issue until their time is up, but are not active. | Retiring them at once would look like a rotation to a later merge. Two rival recoveries could then retire each other's keysets. |

The merge used to raise no stage once the lists had parted, since the other's successors were lost. That exception is gone.
