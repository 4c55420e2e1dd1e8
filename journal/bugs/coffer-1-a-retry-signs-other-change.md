# coffer-1: a melt's retry got its change signed for other amounts

**Found by** a tester of the bank's answers (a model).

**Symptom.** In a bank with a fee, a customer sent a committed melt again with `note` in place of `C`. A blank that had been signed for 1 was signed for 64.
In 23 rounds 100 became 268 million, and `audit` passed.

**Cause.** The spend id does not cover an input's kind, but the fee depends on it. The melt's allotment recorded which blanks were paid, and the retry worked
the sum out from its own fee.

**Why nothing saw it.** The simulator's spoiled copies changed a signature's bytes, and never its kind. The chaos checker ran only in banks without a fee, and
asked for no change. `audit` compares the records with the books, and a retry writes to neither. Only an overdrawn keyset shows such coins.

**Fix.** The allotment records the sum too, and a retry first forgets what it asked for. Swaps and mints have their amounts in the spend id, and restore reads them
from the outputs' records, so no request is left whose amounts are its own to choose.

For an allotment of 0.5.0, which has no sum, these were weighed:

| Take the amounts from | Result |
|---|---|
| The request, refusing notes in a melt with blanks | This was the first step. It refused the retries of melts of real notes, and left the next unhashed field free to do the same. |
| The kinds in the inputs' records | An input's record can be archived or lost before the others, and a guess at its kind signs a new amount. |
| The paid blanks' own records | Chosen. It signs nothing that restore would not. Blanks of an archived keyset, which are worth nothing, get the amounts of a melt of coins. |

**Cost.** 15 more bytes for a melt with change, and one more read for the retry of an old one.

**Tests.** `a_retry_that_changes_the_kind_of_its_input_gets_the_change_that_was_committed` in the signer, and the simulator's rule `RecordedChange`.

Both checkers' clients now retry with other kinds of input, witnesses and sales, and both judges hold every signature that a client gets to what its spend paid for. With the recorded sum ignored,
2 of the simulator's first 24 seeds fail, and the new chaos scenario `fees` breaks its rule on the form of answers 22 times.
