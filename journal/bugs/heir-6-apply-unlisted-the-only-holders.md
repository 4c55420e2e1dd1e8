# heir-6: `apply` unlisted the only stores that had the records

- **Found by** a tester of the fixes of vault-4 to 6 (a model), on real processes.
- **How it showed.** A recovery went on from the backups of replaced stores. While their heirs had copied nothing, `apply` removed them and exited with 0. No command could then use them, and every spent coin cleared again after an accepted loss.
- **Cause.** Since the fix of vault-6 such a source owns no range, and `apply` took a store without ranges for drained.
- **Fix.** No store is unlisted until the stores that stay hold every slot, and have caught up with the log.
- **Cost.** `apply` removes no store while some range has none that answers.
- **What is left.** A new store that has kept its file `access` refuses the old one, and the copy stalls until its folder is emptied. That is a disk which remembers the removal, as in heir-2. The manual now says to empty it.
- **Test.** `a_store_stays_listed_until_those_that_stay_hold_every_slot`.
