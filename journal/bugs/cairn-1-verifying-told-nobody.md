# cairn-1: the manual's remedy for damage pruned the only sound copy

- **Found by** a tester (a model), who damaged both copies of some pieces, ran `verify-archive`, and lowered `base_every` as the manual said.
- **How it showed.** What was restorable fell from 100% to 0%, while `status` stayed green. A restore freed 20 of 20 spent coins.
- **Cause.** `verify-archive` told only the operator. So new bases listed the damaged pieces unread, and pruning removed the log that had made up for them.
- **Fix.** It reads each bad object again, and leaves the notes that a scrub would. The stores then write a new base at once, and nothing is pruned in favour of the old ones. Pruning also stops at a piece that has no readable copy.
- **Not chosen.** A flag, since the default would still lose data. Nor reading every piece before each pruning, which at the target's size would take about four times the reading that scrubs do.
- **Cost.** `verify-archive` no longer "writes nothing". With a key that may only read, it warns, and the damage waits for a scrub.
- **Tests.** `two_new_bases_mend_whatever_a_verification_has_found`, and `nothing_is_pruned_in_favour_of_a_piece_that_cannot_be_read`.
