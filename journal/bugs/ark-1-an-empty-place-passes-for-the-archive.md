# ark-1, ark-10: an empty mount point passes for the archive

**Found by** a tester of the archive (a model).

**How it showed.** A leader without its share archived to its own disk, and restored disks were checked against nothing. Each time ten spent coins cleared again, while `status` was green.

**Cause.** A leader began a chain in any empty place.

**Fix.** Once the log names an archive, an empty place is out of reach, unless the log is moving there. See [the design](../archive-trust.md).

**Cost.** An emptied bucket needs `tallow bundles --without archive`.

**Test.** `a_leader_that_finds_the_named_place_empty_writes_nothing_there`, `a_peer_that_was_away_vouches_for_no_disk_until_the_archive_has_been_read`.
