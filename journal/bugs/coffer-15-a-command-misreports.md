# coffer-15, coffer-16, coffer-9: a command misreported the state that the bank had reached

**Found by** a tester of the bank's answers (a model).

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| coffer-15 | With the archive away, `pause deposits payouts` said that the change was in effect, and payouts went on. `revoke` never printed its key. | Each change waited for the archive before the next step. | They make every change and print it, and then wait once. |
| coffer-16 | `statement` then blamed the signers. | It dropped the signer's reason. | It says that it waits for the archive. It still waits, since a restore could undo what was signed. |
| coffer-9 | `treasury reject` exited with 1 after the refund, if it could not print. | Only the failure of its note was a doubt. | Every failure after the commit gives 4. |

**Cost.** None.

**Tests.** `without_its_archive_a_bank_is_paused_in_full_and_says_what_a_statement_waits_for` and `a_rejection_that_cannot_be_printed_does_not_pass_for_one_that_failed`.
