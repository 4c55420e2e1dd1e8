# keel-2: a rival that was silent for 512 terms passes for part of the history

**Found by** a tester of the core (a model), by reading. It was shown only in a unit test.

**Cause.** An outline remembers 512 terms, and `Retention::has` took any older entry for its own. A store of a rival generation could then refill unread, and its spent coins clear again.

**Fix.** Only a history that has had no loss assumes that. Rival generations come from old disks, and a recovery from those records a loss.

**Cost.** In a bank that has had a loss, a node that returns after a recovery and 512 elections needs one more recovery.

**Not covered.** A fork within the oldest generation that the outline remembers still gets the benefit of the doubt after 512 terms.

**Test.** `after_a_loss_an_entry_of_a_forgotten_generation_may_be_a_rivals`.
