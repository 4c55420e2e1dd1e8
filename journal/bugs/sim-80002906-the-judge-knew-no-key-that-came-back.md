# sim-80002906: the judge knew of no treasury key that goes and comes back

- **Found by** `80002906 --disaster region-lost` and `80002914 --disaster region-lost --archive`, at 0be03998. Both ended in `WrongAnswer`: a note was refused with 10001 "without grounds".
- **What happened.** The treasury key was rotated, and then the region was lost. Only the archive knew the new key, so the recovery did not take it, as [the fix for forged keys](kb-18-a-changed-backup-is-believed.md) requires. A note was refused in that gap. The simulated operator then put the same key back.
- **The judge was wrong.** It excused a refusal only if the key was missing at the end of the run, which was enough while no key could return. The refusal is what docs/recovery.md promises.
- **Fix.** It also excuses a refusal if a recovery had dropped the key during that very call, and some run of `recover` found the key in a folder and on no node that answered. A recovery that drops a key which a node knows is still caught.
  Both seeds then pass with the same numbers of spends and faults, so they have not moved.
