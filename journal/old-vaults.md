# Old vaults and old bundles

## The problem

In 0.1.0 the vault was the authority, and a vault is the one thing that operators are told to restore. Each of these exited with 0.

| Restored from before | Then | Result |
|---|---|---|
| `rotate seed` | `bundles` | Each signer's `keys.json` went from two seeds to one. |
| `rotate certificates` | `bundles` | The operator who had been shut out froze an epoch. |
| A signer came and went | `apply` | The next signer got its id, 13. |

Reading the code for relatives found more. `rotate treasury` took up any `key-next.json`, so a backup from the middle of a rotation put a revoked
key back, and it overwrote the key before. An interrupted `init` left half a bank that could be neither used nor made again.

## Ids

An id is taken from the log before a certificate is made for it. Listing the node in one step was not enough, since `apply` writes all
bundles first and lists nodes role by role, so the view has a list of enrolled nodes. It also closes an old exception: a sequencer whose
arrival was called off used to stay admitted.

A version 1 log forgot removed ids.

| Option | Verdict |
|---|---|
| Work out the highest id while replaying | Each node converts its view at its own checkpoint, so they would disagree. |
| Trust the vault's count once | The vault may be the old one. |
| Go on from 100,001, and record nothing until the first enrolment (kept) | It needs no evidence. |

## Authorities

| Option | Verdict |
|---|---|
| The log lists revoked authorities | An upgraded log cannot name those that were revoked before. |
| The log lists trusted ones | A node that slept through a rotation would refuse its new bundle for ever. |
| A numbered list, in the log, each bundle and each data folder; the highest wins (kept) | Both cases work. |

The number is a line in `authorities.pem`, so that no copy can deliver one without the other. Version 1 bundles have none. Among those, trust
can only shrink, so an upgraded node is safe from its first start, before any command has had the log record anything.

An old vault cannot connect, and to it a bank that refuses looks like one that is down. So nodes show fingerprints in their metrics. Nothing
authenticates those, so they can only make a command refuse or trust less. The list covers the nastiest upgrade too: a vault from after the
second step connects perfectly well, and would have had the log record the old authority as trusted.

A vault without the present authority's key can only make a new one. Doing that in three steps would need certificates from the lost key
for the first, so `--at-once` takes one, and the bank stops during the copy. Its number is the time in seconds, as in a DNS zone, because
it may not know the present one.

## Seeds

Refusing an old vault needs something to compare with. With the bank down and the folder empty there is nothing, and that is just when a
backup is needed. The operator's `rsync` would then erase the last copies of the seed, and no command of ours would be involved.

| Option | Verdict |
|---|---|
| Refuse unless a flag is given | On that day everyone gives the flag. |
| Keep each new seed in the log, encrypted to the vault | A thief of the old vault could read the seed that was meant to shut them out, from any node. |
| Derive later seeds from the first | The same, without even a node. |
| Each signer keeps a copy in its data folder, encrypted under the bank's two lasting secrets (kept) | That thief also needs a signer's disk, which is beside the new `keys.json` anyway. |

## How it was checked

With `strace`, we killed each command at its first `fsync`, then at its second, and so on, and ran it again each time: 154 places in `init`,
9 in `format`, 5 in `rotate treasury`, 12 in `rotate seed`, 41 kills of `rotate certificates`, and the first 70 places in `apply`. Every second run
finished, no `format` worked twice, and the audit passed. A killed command can leave a `.tmp` file, which nothing reads.

## Wrong guesses

- Two mutants survived 3,000 seeds at first. One changed nothing. The other showed that the simulator's newest vault never learnt the log's
  authorities, so no rotation got as far as retiring one.
- We made the leader refuse unenrolled ids before `apply` enrolled any, expecting new ids to be listed in rising order. Three tests failed at once.
- We took "rotate, then issue" for granted in a test. A gateway lists the old keyset for a moment longer, and `issue` failed. It now tries again.
