# disks-1: a damaged inode keeps a store or a signer down (open)

**Found by** a tester of the stores (a model), who spoilt one inode's checksum on a real ext4 image.

**How it shows.** With `manifest` or `seen` so damaged, the node dies at every start with "Bad message". A damaged run is repaired, but its file stays, and
stops the store if the manifest is lost later. A sequencer is repaired, and keeps the alarm `disk`. No answer is wrong. Run `fsck`, or move the data folder away
and start the node on an empty one.

**Cause.** The fixes of [store-2](store-2-unreadable-sector-in-the-manifest.md) and [log-5](log-5-unreadable-sector-in-the-log.md) rename such a file, replace it or
remove it. The kernel must load the inode for each of those, so they fail as `open` does. Their tests passed because `SimDisk` failed only `open`.

**It is open.** `SimDisk` now fails all four, and shows what the tester saw. A fix needs a second name for each file that has a fixed one, and a rule for which counts
if the first can be read again. That changes the folders' formats, and was not tried.

**Tests.** Expected to fail: `a_manifest_that_cannot_be_opened_is_like_one_that_is_missing` and `a_file_of_marks_that_cannot_be_opened_is_like_one_that_is_missing`, in
`crates/store/tests/cases/bad_sectors.rs`, and `a_file_that_cannot_be_opened_leaves_no_alarm`, in `crates/sequencer/tests/group/bad_sectors.rs`.
