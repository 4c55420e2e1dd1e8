# kb-10: a replaced region clears until it reaches the bucket (a limit)

- **Found by** a reader (a model) of what the manual of 0.5.0 admits.
- **How it shows.** A resumed image, or a region that a restore has replaced, clears payments for about 250 ms, or for as long as it cannot reach the bucket.
- **Why no fix is possible.** Take a bank with `at_risk = "unlimited"`, whose calls to the bucket have had no answer since some moment.
  1. In one run the bucket is down. [The promises](../../docs/promises.md) say that payments clear.
  2. In another, the region is cut off from the bucket, and an operator has restored the bank elsewhere. No payment should clear.

  Every node of the region has had the same messages, disks and clocks in both, so it gives the same answer. The same holds for the time that one call takes, with a bucket that is in reach. An image that is resumed is in the very state of its original, so it does what that did.
- **What a lease would do.** The bank could clear only within some seconds of its last write, and a restore could wait that long. That stops the first run too, which `"unlimited"` exists to avoid. It also rests on clocks, which an image takes back.
- **What to do.** `at_risk = N` bounds the harm by N, and 0 removes it, with no trust in clocks. A new bank must now choose. Stop the old region before a restore if you can, and take no images of memory.
- **Test.** `a_region_clears_nothing_once_a_restore_has_taken_its_archive`, which is expected to fail.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **A lease that the restore waits out.** The bank would stop with its bucket, which is the first run. An operator who wants that has `at_risk`.
- **Have the restored bank tell the old nodes.** The second run has no path between them.
- **Have wallets carry the new generation to the old region.** Stock wallets carry nothing, and a cheat would not.

**Verdict:** it stands for `at_risk = "unlimited"`, and for any N up to N.
