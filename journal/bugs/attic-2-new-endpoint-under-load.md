# attic-2: a busy bank could not change its `endpoint`

- **Found by** a tester of the archive's fixes (a model).
- **How it showed.** With another name for the same S3 server, `at_risk = 0` and four payers, `apply` failed three times of three with "a bank keeps writing there".
- **Cause.** Since the fix of cellar-2, `apply` appends an object to the new place. Here the leader took every number first.
- **Fix.** `apply` then goes on. The place has objects already, and the leader notes the move there itself.
- **Cost.** None.
- **Test.** `a_busy_bank_can_move_to_another_name_of_its_own_bucket`. The script passes too.
