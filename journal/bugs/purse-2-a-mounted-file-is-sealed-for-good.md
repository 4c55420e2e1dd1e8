# purse-2: a Node wallet whose file is a mount point stops after about 20 payments

**Found by** a tester of the wallets (a model), before the file's new format was released.

**How it showed.** The wallet's file was mounted alone, as by `docker run -v FILE:FILE`. The 21st payment gave `storage_failed`, and so did every later write. No money was lost. Release 0.7.0 wrote in place, and passed.

**Cause.** A compaction seals the file and then renames a new one over it. Linux refuses that rename with `EBUSY`, and a sealed file takes no more records.

**Fix.** A write does not seal a file that `/proc/self/mountinfo` lists, and appends as usual. We rejected lifting the seal after `EBUSY`: a process outside the container can still replace the file, and the two would then write to different files.

**Cost.** Such a file is never compacted. Creating a wallet in it, or converting one of 0.7.0, still needs a rename, since nothing else is atomic. That write fails with the file's rows unchanged, and its error says to mount the folder.

**Test.** `a file that is a mount point takes writes without a rewrite, and a write that needs one says why it fails`. It mocks the mount. The tester's script makes a real one, and passes too.
