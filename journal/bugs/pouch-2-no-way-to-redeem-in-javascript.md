# pouch-2: a JavaScript wallet's expired coins could never be redeemed

**Fixed.** Found by a tester (a model), with short epochs.

**How it showed.** The wallet showed 100 as expired, and no call or command gave a token of it. The manual sent the user to `tallow wallet`, which needs a folder or the words. Such a wallet has no folder, and the words find nothing of an archived keyset.

**Cause.** Handing expired coins out, and dropping those that are redeemed, was written in the command and not in the core.

**Fix.** Both are in the core now, and the library has the call `expired`. The check for redeemed coins is a part of the check of open payments, so it is retried like any other question.

**Tests.** `an_archived_keysets_coins_are_handed_out_until_they_are_redeemed`, and `redeemed_coins_leave_the_balance_once_they_have_been_handed_out`.
