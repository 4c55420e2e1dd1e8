# vouch-4: a sequencer cannot restart while the tmpfs of its marker is full

**Found by** a tester of [the hold](../vouching.md) (a model), before any release had it.

**How it showed.** Something else filled /dev/shm. The bank cleared as usual, but a sequencer that was restarted exited with "No space left on device".

**Cause.** The fix of [fork-known-3](fork-known-3-a-copied-marker-vouches.md) writes a new `origin` at each start. That takes a page, and failure was fatal.

**Fix.** Ignoring the error would be wrong. The old `origin` would keep its inode, so a backup from before this start, written back in place, would pass. With no
`origin` at all, any copy would. So the new file replaces the old even if it is still empty, and is written again in the page that this frees. If that or any
other step fails, the marker is deleted, and the node runs without one, as it does off tmpfs. At first it used a scratch one, which made
[final-3](final-3-a-scratch-marker-takes-the-last-room.md).

**Cost.** In that last case the sequencer rejoins as after a reboot, at this start and the next. A marker that cannot be deleted still stops the node.

**Test.** `a_node_that_can_make_no_new_origin_starts_and_trusts_no_copy` failed before. It blocks the file's name. The second write needs a full tmpfs, and so
a mount, which the suite does not make. The tester's script makes one, and now passes.
