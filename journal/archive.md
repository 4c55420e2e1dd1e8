# The archive

## The problem

There was no backup. The loss of every disk made every spent coin good again, and a restore from improvised copies honoured a later sale twice.
Three known bugs had the same root, that nothing outside the bank's machines remembered the log:
[fork-known-3](bugs/fork-known-3-a-copied-marker-vouches.md), [treasury-known-edge-11](bugs/treasury-known-edge-11-a-lost-melt-is-paid-again.md), and in part
[treasury-known-edge-12](bugs/treasury-known-edge-12-deposits-are-counted-twice.md).

A small model of the rules came first. It showed that objects must be created and never replaced, that a restore must take the next name before it reads,
and that the core system must wait. This entry is about where the built design left that model, and why.

## Choices

| Question | Options | Choice |
|---|---|---|
| How does a writer that is resumed weeks later notice that its next name was pruned? | Keep every name for ever, as the model did: 126 million empty objects a year at four a second. Or check, after the write, that the object before is still there. | The check. Pruning removes in order, so it is as safe, and the archive is bounded. It costs a read of 24 bytes. The same read before the write finds a bucket that has gone back before a hole is made. |
| How is the end found? | One folder: S3 lists only forwards, 1,000 names a call, and a week has 2.4 million. A pointer that is replaced: two writes for each object, and it can lie. Three levels of folders. | Three levels, which takes three listings. |
| Which nonce? | Random, as planned. A keyed hash of the name and the body. | The hash. A machine's randomness is seeded, so two resumptions of one image would encrypt different entries under one nonce. |
| Where does the key come from? | A new secret in the vault. A derivation from the two secrets that every vault has. | The derivation. With a new secret, the vault's last backup would not open the archive until someone made another. The price is that a signer's secrets give the key, so signers get no credentials. |
| Who says that the bank has an archive? | The bundles alone. The log too. | The log too. Otherwise a sequencer with an old bundle would lead, ship nothing, and answer the core system at once. |
| How does an archive that is ahead stop the bank? | A rule of its own. Its last mark, treated as any store's. | The mark. Only a closed or rival archive needs more, and that reuses the recovery's fence. |
| How does a node take up a new archive? | Restart, as for a new seed. Swap it while running. | Swap. Bundles reach all three sequencers in the same second, and a restart of all stops payments. |
| Where does the core system wait? | In each call's rules. In one place, for every finished answer. | One place in the signer. A new kind of call waits unless it is listed, and the call to reject a payout, which came later, needed no change. |
| For how long? | Until the archive answers. At most 3 s, and not at all once the leader knows of trouble. | The bound. A held answer takes room in its gateway's window, so an outage of the bucket would otherwise stop payments too. |
| Which way does a restore read? | Base, then log. Newest first. | Newest first. A store that is nearly current stops early, a damaged base falls back on the older with no second plan, and the later history's record of a coin stands. |
| What if an object is damaged? | Skip it, since the loss is unknown anyway. Stop. | Stop, unless `--skip-damaged-objects` is given. An operator who accepts an unknown loss expects a second of payments, and not a whole base. |
| Does the core system wait while the archive is incomplete? | Yes: a bank that gains an archive, or has just been restored, would stop its treasury for as long as a base takes, which is hours. No. | No, with an alarm. A melt that is in a gap and in no base yet can then be lost after it was paid. That takes a second disaster within one base's time. |

## Wrong guesses

- **That calls to the bucket could share the disk's threads.** In the simulator a slow bucket held the only one, and a store forgot a mark that it should have
  synced (seed 9 with `--archive`). They now have a pool of their own.
- **That a chain's first object shows that nothing was pruned.** A resumed writer can take that name again. A test of the orphaned writer found it.
- **That records show a restore's progress.** A quiet bank writes an object a second with none in it, so `recover` would have given up on a long stretch of those.
- **That the books could be repeated every 64 objects.** A tester (a model) removed one object of a young archive, and the books could be replayed only up to it. Every 4
  was no better ([hole-1](bugs/hole-1-records-past-the-books.md)), so every object now has them.
- **That an archive could simply be left behind** ([keynum-1](bugs/keynum-1-an-abandoned-archive-is-restored.md)).
- **That `SetArchive` could leave the view's version alone.** It conflicts with other changes of configuration, which would then have been stale for ever.

## What is assumed of S3

| Assumption | Amazon's documentation | SeaweedFS 4.18, and a folder |
|---|---|---|
| Of all who create a name, one wins | `If-None-Match: *` gives 412 if it exists, and 409 in a conflict, which `object_store` repeats | One winner in each of 100 races of four. Each race took SeaweedFS about 3 s. |
| A listing is paged | At most 1,000 names, perhaps fewer, with a token | 1,100 objects and 1,100 folders were listed whole. |
| A listing shows a finished write | Not confirmed from its pages here | It did after each race. |
| Only an absent object reads as absent | 404 needs `s3:ListBucket`; without it the answer is 403, which is an error | A wrong secret, a missing bucket and a dead server all gave errors. |

A repeated create whose first try was saved reads as "taken". The writer then lists the archive, finds its own entries, and goes on. Amazon's own service was not tried.

## Not built

- **Stores that read the archive themselves.** Every parcel passes through `recover`, and each range reads the whole log for its own slots. No restore of a large bank has been timed.

Scrubbing, and the wait for an incomplete archive, [came later](archive-trust.md).
