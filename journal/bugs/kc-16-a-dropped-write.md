# kc-16: a write that the disk confirmed and dropped hides a wallet's rows

**Found by** a reader of the project's own documents (a model). It is fixed.

**Cause.** An old page passes its own checksum. Only its parent's checksum exposes it, and redb read those only in a repair.

**Fix.** redb checks the whole tree when the file is opened. From then on `Pages` remembers each page's checksum, five bytes for 4 KiB, and a page must still have that one when it is read again.
Saving redb's map of free pages in each commit only spared that reading after a crash, so it is gone.

**Cost.** In a prototype, opening 100,000 sales (529 MB) took 0.5 s of processor time, against 0.015. At 1,000 sales it hardly differed. One bad page now shuts the whole file, where it used to fail only the reads that met it.

**What no check can see.** If the disk drops every write of the last commits, the file is exactly an older one. That is a snapshot, which the bank's answers expose.

**Tests.** `a_write_that_the_disk_confirmed_and_dropped_is_noticed` and `a_write_that_is_dropped_while_the_file_is_open_is_noticed`.
