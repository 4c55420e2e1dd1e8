# lever-16: a bank that was once restored at new addresses could not be restored in place

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** `recover` gave up waiting for a store of each range, and its next run called sound records lost.
- **Cause and fix.** Those of lever-3: the empty stores dialled the addresses with which the bank began.
- **Test.** The end of `the_vault_and_the_archive_make_a_bank_at_new_addresses_and_shut_out_the_old_one`.
