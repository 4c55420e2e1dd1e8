# lever-3: after a restore at new addresses, an empty store never joined

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** A store that lost its disk, or was added, dialled only the lost region and stayed at position 0.
- **Cause.** An empty store begins with the bank's first view, and preferred its addresses to the bundle's. `routes` hid that until `apply` emptied it.
- **Fix.** The bundle's addresses come first until a sequencer that is up to date has answered.
- **Rejected.** Preferring them only to the first view: a store that restarts in mid-replay has a later view with the old addresses. Waiting for the leader's word: an old bundle may misplace just that node.
- **Cost.** A store must find one sequencer at the address in its bundle.
- **Test.** The end of `the_vault_and_the_archive_make_a_bank_at_new_addresses_and_shut_out_the_old_one`.
