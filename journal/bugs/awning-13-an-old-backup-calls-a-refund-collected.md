# awning-13: a backup that is served after a refund's keyset was archived calls the refund collected, though the lost server took it back

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** Make a refund, take a backup, and `DELETE` the refund. Once its keyset is archived, serve the backup. The refund is `collected`.

**How bad.** Needs a backup over two years old at the defaults.

**Cause.** conclude takes a spend without receipts for another's.

It is **open**, and no fix was tried. The bank keeps no receipts of an archived keyset, so the right answer is `untraced`. But a shop cannot tell which payments a lost copy has worked on, and would say that of every token that was collected while it was off.

**Test.** `a_very_old_backup_does_not_call_a_returned_refund_collected`, which is expected to fail.

To repeat it by hand, run `tallow merchant resume` after the restore.
