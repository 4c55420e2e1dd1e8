# cellar-6: an old bundle started a stopped archive again

- **Found by** a tester of the archive (a model).
- **How it showed.** A machine was down during an `apply` of `archive = "none"`. When it led, the log named the archive again. Release 0.5.0 does the same.
- **Cause.** A leader took up its bundle's archive whenever the log named none.
- **Fix.** It does so only if the bank has never had one. Otherwise it raises an alarm, and nothing waits. See [one archive at a time](../one-archive-at-a-time.md).
- **Cost.** To archive again takes `apply`; `bundles` is not enough.
- **Test.** `only_an_operator_takes_up_an_archive_again_that_the_bank_left_for_none`.
