# vault-4: `recover` did without the backups of replaced stores, and did not say so

- **Found by** a tester of backups (a model), on real processes.
- **How it showed.** The backups were older than the replacement of three machines, which were off or shut out by a rotation. `recover` dated the loss from the backups, and took `--accept-loss 0`.
  Every record ever written in half of the slots was gone, and 12 of 32 old coins cleared again.
- **Cause.** Nothing waits for a removed node, and nothing named one. Under an unknown loss any amount would do, so the known part of the loss was not asked for.
- **Fix.** The report names each removed store that is silent and owns, in the chosen history, slots of which the source may lack records. It says how to bring them in. Without them, the
  operator must accept at least the value of those records. A refusal, as for a listed store, would be a dead end: a removed machine cannot be given a new bundle.
- **Cost.** One more step for an operator whose old machines are really gone.
- **Later.** If no disk that answered had any books, that value was 0, and so `--accept-loss 0` still passed. It now never does while a store is named. Nothing can give the true amount then.
  After a rotation we advised an old `admin/`, by reading, and [that was wrong](heir-4-no-folder-reaches-both.md).
- **Tests.** `doing_without_the_backups_of_removed_stores_takes_the_value_of_their_records` and `an_amount_of_nothing_does_not_do_without_removed_stores_whose_worth_no_books_show`. The script now stops at its `--accept-loss 0`.
