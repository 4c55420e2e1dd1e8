# awning-2: a restored server's GET calls a refund that was taken back ready, with its void token, while the bank is slow

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** Make a refund, take a backup, and `DELETE` the refund. Serve the backup while the bank is away. `GET` says `ready`, with the token.

**How bad.** A restore and a bank that takes over 1 s. The customer is handed a void token.

**Cause.** Only PUT looks at is_unconfirmed. The fix of kiosk-23 missed GET.

**Fix.** `GET` gives 503 for a refund that looks ready, until the bank has confirmed that.

**Cost.** It needs the bank, and waits 8 s for it where it waited 1.

**Test.** `an_old_row_is_pending_until_the_bank_has_answered`.
