# bit-2: a changed pointer in a wallet's database hides rows

Open. No release has the database.

- **Found by** reading, after [bit-1](bit-1-a-changed-row-was-believed.md), and then shown by flipping each bit at the head of each branch page.
- **Cause.** redb checks its pages' checksums only when it repairs a file. A pointer that leads to another sound page passes each row's own checksum.
- **A wrong guess.** The test passed at first, since redb's debug assertions walk the tree. The tests now build it without them.
- **To try.** redb's `check_integrity` reads the whole file. That suits a server's start, a backup and a small wallet, but not each command on a million orders. Or keep a checksum with each page in our own storage backend, which covers every read and would replace the rows' checksums. Torn writes then need care.
- **Test.** `a_changed_count_or_pointer_hides_no_row`.
