# coffer-4: `tallow revoke` lifted the limit on a thief

**Found by** a tester of the bank's answers (a model).

**Symptom.** A thief swapped a forged coin for a real one 200 times. After `revoke` it melted them all, for 200 times the bank's money, with no alarm.

**Cause.** A revoked keyset could be overdrawn by all that it had issued, so that every honest coin could come back. But each swap raises that figure.

**Fix.** The allowance is deleted. A revoked keyset is overdrawn only within the accepted loss, like any other, and raises the same alarm. An allowance of the balance at the revocation
would have doubled the loss without anybody's word, and a command of its own would have repeated `recover --accept-loss`.

**Cost.** If forgeries cleared, the last holders wait for the operator, who cannot tell them from the thief.

**Tests.** `coins_of_a_keyset_that_forgeries_emptied_come_back_with_a_voucher_and_up_to_the_accepted_loss`, and the drill in `operating/theft.rs`.
