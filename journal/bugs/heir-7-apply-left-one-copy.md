# heir-7: `apply` unlisted every old store as soon as one heir had its copy

- **Found by** a reader of the fix of [heir-6](heir-6-apply-unlisted-the-only-holders.md) (a model). It was reproduced in the procedure's own test only.
- **How it showed.** A recovery had made three replaced stores the sources for their heirs. One heir finished, and `apply` removed all three. One more lost disk would then have left no store in the bank with those records.
- **Cause.** It asked only that each slot be held once by the stores that stay.
- **Fix.** Each slot that an old store has must also be held in its own zone, or by two stores that stay. A silent one may have any.
- **Cost.** `apply` removes no dead store while some range has one live replica, and that is in another zone.
- **Test.** `a_store_stays_listed_while_it_has_one_of_the_last_two_copies`.
