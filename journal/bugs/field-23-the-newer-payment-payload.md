# field-23: the wallet cannot pay a payee that reads only the newer NUT-18 payload

**Found by** a tester of the manual and the bindings, a model, on real processes of 0.7.0. **It is open,** and no fix has been tried.

**How it showed.** The wallet posted `proofs`, got a 400 from a payee that reads only `token`, and took its coins back. No such payee is known yet.

**Cause.** Released wallets read only the old form, and the first refusal is final.

**A likely fix.** After a refusal, post the same token once in the other form.

**Test.** `a_payee_that_refuses_the_old_payload_is_offered_the_new_one` is expected to fail.
