# awning-13: a backup that is served after a refund's keyset was archived calls the refund collected, though the lost server took it back

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** Make a refund, take a backup, and `DELETE` the refund. Once its keyset is archived, serve the backup. The refund is `collected`.

**How bad.** Needs a backup over two years old at the defaults.

**Cause.** conclude takes a spend without receipts for another's.

It is **open**.
