# fork-known-3: a disk that comes back with its memory folder frees a coin

**Found by** the project's own work, which listed it as a limit. A tester (a model) then showed it on real processes.

**How it shows.** Zone c was stopped, and zones a and b cleared a coin. Then a went down, b went back to a copy that included its sequencer's memory
folder, and c started. The coin cleared again.

**Cause.** The marker vouches for the old disk, so its sequencer joins without the third one's report. A copy of both looks exactly like a restart,
and waiting for every voter at each restart would stop the bank whenever a zone is down.

**It is open.** No fix has been tried.

**Test.** `a_disk_that_comes_back_with_its_memory_folder_waits_for_the_zone_that_knows`, in `crates/tallow/tests/operating/rollbacks.rs`, is marked as
expected to fail. It runs on real processes, and passes if the memory folder is left out. A leader that is resumed from an image of its memory has no
test here.
