# lever-16: a bank that was once restored at new addresses could not be restored in place

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** `recover` gave up waiting for a store of each range, and its next run called sound records lost.
- **Cause.** That of lever-3: empty stores dialled the addresses with which the bank began.
- **Wrong guess.** That only stores did. Empty sequencers did too. With the first region still running, they met its sequencers, and `recover` began one generation after another.
- **Fix.** That of lever-3. A sequencer also goes by its bundle while it knows only the genesis. It costs nothing.
- **Not changed.** What a second run of `recover` says of stores that cannot reach a log.
- **Test.** The end of `the_vault_and_the_archive_make_a_bank_at_new_addresses_and_shut_out_the_old_one`.
