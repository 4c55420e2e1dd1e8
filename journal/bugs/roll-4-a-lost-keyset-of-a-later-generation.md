# roll-4: a gateway kept listing a lost keyset, if the lost history had a recovery

- **Found by** a tester of the new recovery (a model), on real processes.
- **How it showed.** After the backups came a recovery and `rotate seed`. All but the gateways was restored, with a wrong `--disks-are-current`. A gateway still listed the lost keyset as active, swaps for it were refused with 12001, and `status` was green. Without the recovery, the gateway corrected itself. A restart of the gateway should end it.
- **Cause.** `notice_restore` needs both editions to be of one generation, and `update` takes no catalogue of a generation that the held lineage overrules.
- **Made by** no fix. It is what bf5bd221, the fix of keyset-1, leaves.
- **Fix.** Ready signers that are all in an overruled generation for 3 s count as a restore too, and a catalogue that is marked as lost overrules nothing. A signer that a recovery has left behind hears no leader, so it is not ready.
- **Cost.** None.
- **Test.** `a_gateway_forgets_the_keyset_of_a_lost_history_that_had_a_recovery`.
