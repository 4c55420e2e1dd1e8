# basket-5: after `revoke`, evidence had receipts of the stolen key

**Found by** a tester of the clients (a model).

**How it showed.** A payer saw its token collected, and the bank then revoked its keys. `settle --evidence` wrote a file that the newest key did not verify, and `keys` printed the stolen one.

**Cause.** A payment kept its first receipts for ever. So did a merchant's refund.

**Fix.** Both fetch the receipts anew when evidence is asked for, and keep an old one only if the bank gives none for that spend. `keys` prints
the newest key that the wallet has met. A refused token is forgotten once reported, so its receipts were fresh already.

**Cost.** Evidence needs the bank. Without an answer, `settle` writes the old receipts and gives 4, and the server gives 503.

**Test.** `evidence_that_is_asked_for_after_a_revocation_has_the_new_key`.
