# awning-13: a backup that is served after a refund's keyset was archived calls the refund collected, though the lost server took it back

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** Make a refund, take a backup, and `DELETE` the refund. Once its keyset is archived, serve the backup. The refund is `collected`.

**How bad.** Needs a backup over two years old at the defaults.

**Cause.** The bank keeps no receipts of an archived keyset, and `conclude` took a spend without receipts for another's.

**Fix.** A wallet that has ever had cause to scan may have had a copy, so it ends such a payment as `untraced`. Any other still says `collected`, since only it could have taken the token back.

**Cost.** After any scan, a token that its payee did collect is `untraced` too, if the wallet first asks once the keyset is archived. A wallet that is run takes tokens back before then.

**Limit.** A disk snapshot knows that it is one only once it has met a trace of its lost self, or has run `rescan`, as the manual asks.

**Test.** `a_very_old_backup_does_not_call_a_returned_refund_collected`.

The tester's script is older than the hold of a restored shop. A copy of it that runs `tallow merchant resume` after the restore gets `untraced`.
