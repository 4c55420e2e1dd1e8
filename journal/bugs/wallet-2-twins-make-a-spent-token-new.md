# wallet-2: twins make a spent token new to a snapshot

**Found by** a tester of the wallet (a model).

**How it showed.** A payer spent twins of its token's coins under a newer keyset. A shop that had gone back to a snapshot then took the old token for
a new invoice, with status 0.

**Cause.** For coins of several keysets the status query named none, so the bank answered for the newest twin. The wallet read "spent under another
keyset" as "unspent".

**Fix.** Status is asked one keyset at a time (`Question::gather`), and an answer that names another keyset is no answer. `settle --wait` names its
keyset too. The deals did not change: they still hear one answer.

Asking once with no keyset, and again only on meeting a twin, would save requests. It is wrong, since an archived twin's state names no keyset, and
would pass for the coin's own.

**Cost.** One more request for each further keyset among a payment's coins or a token's.

**Test.** `spent_twins_do_not_make_an_old_token_new_to_a_snapshot`. The tests' bank kept spends by secret alone, so it could not have shown this.
