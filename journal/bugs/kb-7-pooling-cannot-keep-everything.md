# kb-7: pooling cannot keep all of two histories

**Found by** a reader of the manual and the journal (a model). It has three parts, and each needs a disaster first.

## An answered claim that only a tail holds

**No fix exists.** Take two runs. In both, a leader and one follower are given a claim, the leader syncs it, and the bank later goes on without the leader. Another spend then takes the claim's coin.

| | First run | Second run |
|---|---|---|
| The follower | Syncs the claim, and the client gets its signatures | Never gets it, and the client's retry is later refused for good |
| Then | The follower's disk is lost, and the power fails before any mark is saved | The same |

The disks in reach are equal. The first run needs the claim kept, so that a retry gets the same bytes. The second needs it dropped, or a refusal is undone and one coin pays for two sets of outputs.
`recover` drops it, which creates no money. The first run has lost two copies of a confirmed spend, so it is within the loss that the operator accepted.
Under `at_risk = 0` no claim is answered before the archive has it, so the first run cannot happen.

## The other version of a term that was written twice

That takes a sequencer that is resumed from an image of its memory, which is [kb-9](kb-8-a-rollback-that-nobody-remembers.md). While any log or mark has a hash of that term, the fork is seen and pooled.
Once none has, a store of the other version gives the same outline as one that is merely behind. `recover` could tell them apart only by reading every store whole in every recovery.

## Two keysets with one number

Records, totals and keys are filed under an epoch's number. Release 0.4.0 numbered a new seed's epochs in order, so two histories that each rotated gave one number to different keysets. Both wrote their coins' records under it.
An output's record names no keyset, so nothing on the disks says which of the two should sign it, and a restore that signed under both would create money. No upgrade reaches the disks of a zone that is away.

Since [pool-4](pool-4-a-rival-keyset-is-stranded.md) the numbers jump at random, which leaves a chance of one in a million for each pair of rival rotations. That chance could be made smaller, but never nil, since the two histories cannot hear each other.
`recover` names the sum to repay (`lost_keysets`) before it changes anything.

**Test.** `two_keysets_with_one_number_are_both_kept` is expected to fail. The first part has no test that could pass in both runs.

## An attempt to beat this proof

A model that did not write the proof tried to beat it, part by part.

| Part | Tried | Verdict |
|---|---|---|
| The answered claim | Keep it beside its rival, as an accepted loss. | It stands. That undoes a final refusal in the second run. The follower's disk must be lost before the bank goes on, or the first run would have kept the claim. |
| The term that was written twice | Read every store whole. | That would work, so the text gives a cost and not two runs. It stands only because the promises except a sequencer that is resumed from an image. |
| Two keysets with one number | Take the number from the seed, or from a count in the vault. | It stands. Seeds outnumber the numbers, a vault has copies, and neither reaches what 0.4.0 wrote. |
