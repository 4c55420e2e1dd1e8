# winch-4: runs that were set aside stayed lost, even with their manifest back

**Found by** a tester of the operator's tools (a model). It is **open**.

**How it showed.** Trim the logs, and lose two stores' disks. Start the third store once without its `manifest`, stop it, and put the file back. All of its runs were
sound, but `recover` said that every spend was on no store.

**Cause.** The first start renamed the runs to `aside-*`, and nothing ever read such a file.
