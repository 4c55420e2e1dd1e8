# winch-4: runs that were set aside stayed lost, even with their manifest back

**Found by** a tester of the operator's tools (a model).

**How it showed.** Trim the logs, and lose two stores' disks. Start the third store once without its `manifest`, stop it, and put the file back. All of its runs were
sound, but `recover` said that every spend was on no store.

**Cause.** The first start renamed the runs to `aside-*`, and nothing ever read such a file.

**Fix.** A store that opens takes back each run that its manifest lists, and that is missing but was set aside. So does `--store-backup`, in memory only.

**What is left.** The operator puts the manifest back. A store does not go back to `aside-manifest` by itself, since it may have newer records by then. Runs that no manifest lists cannot be read, since
only a manifest says where their indexes are.

**Cost.** One more listing of the folder at a start.

**Test.** `a_manifest_that_is_put_back_finds_the_runs_that_were_set_aside`.
