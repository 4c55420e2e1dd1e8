# helm-5: `upgrade` waits for a spare signer that is stopped during the switch

**Found by** a tester of healing and spares, a model, on real processes of 0.7.0.

**How it showed.** The command waited ten minutes and exited with 1, though the bank had switched and `status` passed. Running it again ends well.

**Cause.** `await_return` leaves out the nodes that may stop only in a resumed run.

**Fix.** A first run too does without spares that have fallen silent, and warns of them.

**Test.** `an_upgrade_does_without_a_spare_that_stops_during_the_switch`.
