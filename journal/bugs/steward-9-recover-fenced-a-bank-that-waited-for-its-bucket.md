# steward-9: `recover` fenced a bank that only waited for its bucket

- **Found by** a tester who ran a plain `recover` at `at_risk = 0` while the bucket was down.
- **How it showed.** After 10 s it fenced the bank, began a generation that could not commit either, and started over. If it was interrupted in a fence, payments stayed stopped once the bucket was back.
- **Cause.** A leader that commits nothing for 10 s counted as no leader.
- **Fix.** While the voters follow a leader, the log has a limit and the archive is out of reach, `recover` changes nothing. It says what the leader waits for, and gives up after the usual 30 s.
- **Test.** `a_bank_whose_leader_only_waits_for_its_archive_is_not_fenced`.
