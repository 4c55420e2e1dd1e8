# ark-9: restored disks clear coins while a slow bucket is still answering

**Found by** a tester of the archive (a model).

**How it showed.** Two zones went back to backups while the third had been down since before them. With 1.2 s for each call to the bucket, ten spent coins cleared again.

**Cause.** The third zone's marker vouched for the others, and the leader waited only 5 s for its first look, or until that failed.

**Fix.** Without a marker, a sequencer takes a peer's word only once it has read the archive. The tester would exempt a peer that never stopped, but one that was cut off is just as stale.

**Cost.** After two sequencers reboot, the bank needs its bucket or an operator's word. Upgrades and single reboots need neither.

**Test.** `a_peer_that_was_away_vouches_for_no_disk_until_the_archive_has_been_read`.
