# backup-1: `merchant expired` ran a backup's shops beside the live server

**Fixed.** A tester, a model, left it as a lead, and we saw no loss.

**Cause.** Without a server, the command takes the folder online to learn which coins have expired. In a backup, that also finishes saved orders and renews coins which the live server counts as its own.

**Fix.** The command refuses a folder that is a copy, until `tallow merchant resume` has said that it is the one in use.

**Test.** `a_backup_gives_expired_coins_only_once_it_is_resumed`.
