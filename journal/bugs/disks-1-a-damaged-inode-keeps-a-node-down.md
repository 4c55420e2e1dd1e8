# disks-1: a damaged inode keeps a store or a signer down

**Found by** a tester of the stores (a model), who spoilt one inode's checksum on a real ext4 image.

**How it shows.** With `manifest` or `seen` so damaged, the node dies at every start with "Bad message". A damaged run is repaired, but its file stays, and
stops the store if the manifest is lost later. A sequencer is repaired, and keeps the alarm `disk`. No answer is wrong. Run `fsck`, or move the data folder away
and start the node on an empty one.

**Cause.** The fixes of [store-2](store-2-unreadable-sector-in-the-manifest.md) and [log-5](log-5-unreadable-sector-in-the-log.md) rename such a file, replace it or
remove it. The kernel must load the inode for each of those, so they fail as `open` does. Their tests passed because `SimDisk` failed only `open`.

**Fix.** `SimDisk` now fails all four. Each role reaches its folder through `Sidestep`, which gives such a file up with an empty `NAME.lost`, and uses `NAME~`
from there on. The old file stays ignored if `fsck` brings it back, so there is never a choice between two. Callers are unchanged, and so is a folder with no such damage.
Renaming *from* such a file still fails, since success would say that the new name holds the data. A store removes it in place of setting it aside.

**Cost.** One listing of the folder at each start. The damaged file keeps its space until `fsck`.

**Tests.** `a_manifest_that_cannot_be_opened_is_like_one_that_is_missing`, `a_file_of_marks_that_cannot_be_opened_is_like_one_that_is_missing`,
`a_file_that_cannot_be_opened_leaves_no_alarm` and `a_name_can_be_used_again_beside_a_damaged_inode_and_its_old_file_never_comes_back`.
