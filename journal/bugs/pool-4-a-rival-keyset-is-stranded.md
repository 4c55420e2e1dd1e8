# pool-4: pooling stranded the coins of a keyset that only another history opened

- **Found by** a tester of pooling (a model), on real processes.
- **How it showed.** One history ran `rotate seed` and issued coins in the new keyset. Everything was restored from before that, and the second history opened an epoch of the same number.
  After pooling, the first keyset's coins and the retries of its swaps got a final 12001. Their value counted in the other keyset's books, and the audit passed.
- **Cause.** Records, books and keys are all filed by the epoch's number, and each history gave the next number to its own next keyset.
- **Fix.** At a new seed the numbers [jump](../keysets-of-rival-histories.md) by a hash of the seed and the time, so no two keysets share one. A recovery keeps the epochs of every history.
  If only one of them has left a seed, the bank goes on under that one's new seed.
- **Cost.** After a rotation, epoch numbers have five digits or more, and take four more bytes in each write: a five-coin claim has 293 and not 253. Signers need the seeds of all the histories.
- **Left.** A rotation that release 0.4.0 or earlier made took the next number, and a restore to before it can still give that number out again. `recover` names such a keyset (`lost_keysets`).
- **Tests.** `the_coins_of_two_histories_that_each_rotated_the_seed_all_clear`, `a_keyset_that_only_another_history_opened_is_kept`, `rival_histories_give_no_number_to_two_keysets`,
  and the mutants `NumbersJump` and `KeepKeysets`.
