# sim-240: the judge missed the last object of a chain

**Found by** `tallow-sim 240 --archive` at 40842dff, as NotSaved. The judge was wrong, and is corrected. The bank is unchanged.

**How it showed.** The core system got the signatures of entry 44, and the judge said that the archive ended at entry 42.

**Cause.** The bucket was slow, and the log's budget was small. The leader confirmed object 28, which ends the complete chain from genesis at entry 44, and answered the signer.
In the same turn it began a new chain at entry 54, with object 29. That reached the bucket before the signer's answer left.
The judge looks at the archive only at an answer or a fault of the bucket, and counts nothing of a chain that has no base yet. So it never saw object 28.
A build of 40842dff that printed both objects showed this: the mark of object 28 is the answered entry's, hash and all.

Our first guesses were the overlapped writes and the signer's steps on its computing threads. Neither had a part in it.

**Fix.** Before it fails an answer, the judge also looks at the bucket as it was just before the present chain began. With that, the seed passes at 40842dff.

**Why it is as strict.** The rule is the same: a complete chain must have held the entry by the time of the answer. The judge would have passed this run if another answer had made it look between the two objects.
The second look is at a copy with the later objects removed, under the same test of completeness. It happens only where the run would have failed, so it moves no seed.

**Test.** `an_entry_counts_if_a_complete_chain_held_it_between_two_looks`. It also requires that an entry of an incomplete chain, or one past the old chain's end, does not count.
