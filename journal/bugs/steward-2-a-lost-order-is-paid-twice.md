# steward-2: after a loss, a repeated `issue --order` recorded nothing, so one order was paid twice

**Found by** a tester of the operator's tools (a model).

**How it showed.** A loss took an issue of 640. Repeating the command printed the token and sent nothing. After `rotate seed`, another copy of `treasury/` made a second token for that order, and both cleared.

**Cause.** A finished order was answered from its file alone.

**Fix.** The command asks whether the order's name is on record, and otherwise sends its swap again. `resume-mints` does so for every order beside it. If the keyset has stopped signing or the key was replaced, that swap cannot clear. The name is then used up by a coin of 1 that nobody keeps.

**Cost.** A repeated order takes one more query.

**What is left.** In the second case the books still lack the issue, so the accepted loss must cover it. Another copy of `treasury/` can still pay a lost order in a new keyset before the first copy has repeated it. A bank with an archive loses no answered issue, since [issues wait for it](ebb-1-a-restarted-signer-answers-before-the-archive.md).

**Test.** `an_order_that_a_loss_took_is_recorded_again_and_no_other_folder_pays_it_twice`.
