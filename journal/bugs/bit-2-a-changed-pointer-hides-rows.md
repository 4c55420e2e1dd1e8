# bit-2: a changed pointer in a wallet's database hid rows

No release had the database.

- **Found by** reading, after [bit-1](bit-1-a-changed-row-was-believed.md), and then shown by flipping each bit at the head of each branch page.
- **Cause.** redb checks its pages' checksums only when it repairs a file. A pointer that leads to another sound page passes each row's own checksum.
- **A wrong guess.** The test passed at first, since redb's debug assertions walk the tree. The tests now build it without them.
- **Weighed.** redb's `check_integrity` reads the whole file, which a command on a million orders cannot afford. Checksums in pages of their own would double a commit's writes.
- **Fix.** Our storage backend follows each page with a CRC-32, and checks it at every read. That replaced the rows' checksums and the searches beside them.
- **Torn writes.** After a crash, redb took any bad page of the last commit for a torn one, and went back a commit. So a changed bit could undo a confirmed commit, as could one in the header.
  Every commit now has two phases, so no torn page is ever read. The header goes to two slots in turn, with two copies in each, so one changed bit in it is harmless.
- **Cost.** A second sync in each commit of a wallet under 8 MiB. Larger ones had it already. A page now lies across two of the disk's blocks.
  `balance` took 52 to 56 ms on a million sales (2.4 GB), and 51 to 72 on a new wallet, in turn on a busy machine. The first command after the import of those sales took 2.2 s, which we did not trace.
- **Not covered.** A disk that confirms a write and keeps the old page. Only a repair, which reads the whole tree, notices that.
- **Tests.** `a_changed_count_or_pointer_hides_no_row` and `a_changed_bit_after_a_power_cut_undoes_no_commit`. `rows_read_as_they_were_committed_whenever_the_power_fails` now also cuts the power within commits.
