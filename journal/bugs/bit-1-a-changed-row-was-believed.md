# bit-1: a wallet believed a row with a changed bit

- **Found by** a tester on real processes (a model), before any release had the database.
- **How it showed.** One bit was flipped in a merchant's backup. An order of 9001 became one of 1001, and was paid by 1001.
- **Cause.** redb checks its checksums only when it repairs a file.
- **Fix.** Each row has a checksum of its key and value, which every read and every backup checks. A changed key would hide a row, so a search that finds nothing, and each list, checks the rows on either side too.
- **Cost.** 8 bytes and a hash for each row, and two more searches for a key that is absent. It was not timed.
- **What remains.** A changed count or pointer in one of redb's own pages can still hide whole rows, or lead to an older copy of them. That is [bit-2](bit-2-a-changed-pointer-hides-rows.md).
- **Test.** `a_changed_bit_in_a_key_or_a_value_is_never_believed`.
