# hole-1: a restore past a damaged object spends melts that no payout lists

**Found by** a tester (a model), before any release had it.

**How it showed.** One idle object was damaged, and the next held three melts. After `recover --skip-damaged-objects` their coins were spent, they were in no list of payouts, and a number was used again.
A change of the treasury's key in that object was undone too.

**Cause.** Only some objects had the books, and those cannot be replayed past a hole. The records after it were read all the same.

**Fix.** Every object has the books, which deletes the rule for when to write them. Only a leader that is catching up cannot write them. For that case a restore takes no record from an object that
its books do not account for, so those spends are lost like any others, and stated so.

**Cost.** A few kB in each object, and a copy of the ledger four times a second. With 20,000 live keysets that is about a megabyte each time, which was not measured.

**Tests.** `damage_to_one_object_leaves_the_books_as_of_the_last` and `a_restore_takes_no_record_that_its_books_cannot_account_for`.
