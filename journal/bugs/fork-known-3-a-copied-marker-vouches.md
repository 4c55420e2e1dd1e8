# fork-known-3: a disk that comes back with its memory folder frees a coin

**Found by** the project's own work, which listed it as a limit. A tester (a model) then showed it on real processes.

**How it shows.** Zone c was stopped, and zones a and b cleared a coin. Then a went down, b went back to a copy that included its sequencer's memory
folder, and c started. The coin cleared again.

**Cause.** The marker vouches for the old disk, so its sequencer joins without the third one's report. A copy of both looks exactly like a restart,
and waiting for every voter at each restart would stop the bank whenever a zone is down.

**Fix, for a copied folder.** Each start leaves a new file, `origin`, that holds the boot id and its own inode number. A copy has another inode or meets
another boot, and the folder is then emptied. Putting the boot id in the marker was the first idea, but it misses a copy that is put back with no reboot.
It costs nothing. A folder without the file was believed, which was [vault-3](vault-3-a-marker-without-an-origin.md). So is a copy that is written over the very files that it came
from, with no start between.

**Fix, for an image of a whole machine.** That keeps the boot id, the inodes and even the process, so nothing on the machine differs from one that
was paused. The only nodes that differ are down, and the bank must go on when one zone is. So the evidence has to come from outside: the
[archive](../archive.md) ends at a commit that the image lacks, and that stops the bank as a store's mark would. A sequencer that starts looks at the archive
before it serves, which costs three listings, or 5 s if the bucket hangs.

**What is left is a limit.** A bank without an archive, or one that cannot reach it, still cannot tell. Nor is a spend exposed that was never archived, and
a process that is resumed with its memory serves until its next write.

**Tests.** In `crates/tallow/tests/operating/rollbacks.rs`, on real processes: `a_disk_that_comes_back_with_its_memory_folder_waits_for_the_zone_that_knows`, and
`a_machine_that_is_resumed_from_an_image_waits_for_the_zone_that_knows`, whose bank has an archive. It stands in for an image by putting back the marker
beside the present `origin`.
