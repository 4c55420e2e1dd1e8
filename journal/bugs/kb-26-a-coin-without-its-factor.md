# kb-26: after a revocation, an honest coin without its blinding factor is refused

**Found by** the project's own work. It has **no fix**.

**Proof.** The thief of a key k can make any coin (x, kY). The bank's only record of an honest coin is its blinded output, B = Y + rG, and r is uniform. So for any coin and any output on record
there is exactly one r that ties them, and the records are distributed alike whichever coins are honest.

Take two runs. In the first, a customer buys a coin with the secret x and the factor r. In the second, the customer buys a coin with another secret x', and the factor r' for which B is the same point,
and the thief forges the coin with the secret x. The bank has the same records in both, and is shown the same coin without a factor. It must pay in the first run. In the second it must refuse, or it pays
both the thief and the customer, who can show r'. Only knowing the factor tells the holder from the thief, since finding one for a given output is a discrete logarithm.

Paying whoever comes first, up to the keyset's outstanding value, does not help: the thief comes first, and the holders who do have their factors then lose.

**What to do.** The words give the factors back, so restore a wallet that lacks them. A token has them if it has its proofs (NUT-12). Otherwise ask its payer, whose wallet has them.

**Test.** `an_honest_coin_outlives_a_revocation_without_its_blinding_factor`, which is expected to fail.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Pay coins without a factor last, from what the keyset still has outstanding.** The holders with factors then lose nothing. But the thief has as many forgeries as it likes, and takes that rest.
- **Accept a DLEQ proof in place of the factor.** The thief has the key, and makes proofs too. A proof ties a coin to its output only through the factor.

**Verdict:** it stands.
