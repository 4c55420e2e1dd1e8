# What the bank may believe of its archive

## The problem

Testers (models) showed over thirty ways in which `status` was green and a restore lost spends, or a drill stopped the live bank. Nearly all had one of three causes:
a name was trusted in place of content, an operator's folder remembered what the log should, or an odd answer of the bucket passed for a fact.

## Choices

| Question | Options | Choice |
|---|---|---|
| How does a node know that a place is the bank's? | A random id in the archive and the log, as the testers proposed: a drill's copy carries it too. Or the rule that an empty place is out of reach unless the log is moving there. | The rule. An emptied bucket then needs an operator: 5 of 100 `--archive` seeds waited for ever until the simulator had one. |
| How does the operator give a dead archive up? | A command in the log: under `at_risk` nothing commits. A word in the bundles: it would stay there. An empty first object in the new place. | The object. It needs no new rule in the nodes, and is used up at once. |
| Who marks the archive that is left? | `apply`, afterwards, as before: it needs the old credentials and the mount. The leader, beforehand. | The leader. The core system waits from then until `apply` ends, since leaders with either bundle may take turns. |
| How does a base name its object? | In its manifest, which each look would have to read. In its name. | The name, with 8 bytes of the object's nonce. Each look reads 24 bytes for each distinct object that bases name, side by side. |
| Does a restore follow headers or marks? | Marks could join two chains that overlap, but a base of the older one may hold a history that was given up. Headers. | Headers. So an incomplete archive is refused, even where the older chain would have been enough. |
| What must hold before pruning? | A full read of both kept bases: one store would read every range before each deletion. Or their manifests and listings, with a daily scrub of their content. | The second. Rot in both bases of a range within one day can still cost the third. |
| How do other nodes hear of damage? | A message, which a restart forgets. Removing the manifest, which a restore may want. A note beside the bases. | The note. Every look lists that folder anyway. |
| How long may an upload take? | Silence alone: the kernel takes megabytes at once, so progress does not show. A least rate. | 10 s, and 1 s for each 32 KiB. A hung server can hold the largest upload for 138 s. |

The first three rows were later [tightened](one-archive-at-a-time.md).

Restores and scrubs share one walk. `verify-archive` begins at the same object, but reads forwards, to replay the books. A property test holds the two to the same verdict.

## What remains

- **kb-10.** A resumed image still clears until its next write, and a leader that markers or an operator vouch for waits only 5 s for the bucket. An image cannot be told from a pause.
- **kb-11.** A bucket that is out of reach cannot be told that the bank has left. Nor is one whose objects were copied elsewhere by hand while the bank was down, which looks just like a restore from a copy. `apply` warns of both.
- **kb-39.** Under `at_risk` a dead bucket stops payments. To go on would break the bound that its last object states.
- **kb-4.** Whoever writes the archive must hold its key, so a thief of such a node can forge it.
- Bases that 0.5.0 wrote name no object, and count as before until they are pruned.
- The simulator damages any object, also before a disaster, but has one bucket. Moves are tested on the sequencers' rig and on real processes.
