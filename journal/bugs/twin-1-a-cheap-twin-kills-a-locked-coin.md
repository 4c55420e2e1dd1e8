# twin-1: a cheap twin kills a locked coin

**Found by** reading the fix of [wallet-13](wallet-13-a-witness-opens-a-twin.md) (a model).

**How it showed.** Once a locked secret is spent once in all, a payee who signs for a coin of 1 with the secret of a dear one leaves the dear one
dead.

**Cause.** A lock's signature covers only the secret. The wallet signed with the keys of whatever id a memo named, for any amount.

**Fix.** An invoice's key and a payment's refund key are now derived from the amount too, and `receive` derives them from what the token is worth. So
a token of another value meets no key, even in a wallet that has only its words. Checking the amount against the wallet's records was the first plan,
and does nothing after a restore. The old keys are still tried, for locks that 0.3.0 made, and for those the records are checked if there are any.

Evidence credits a signature only for coins that are worth no more than the invoice and the fee, which ends wallet-5 for receipts that a bank of 0.3.0
has given. A third party does not know the fee, so evidence now carries the keysets that charged one, whose ids commit to it. Old receipts of
wallet-14 are of exactly the token's coins, and nothing can tell them from true ones.

A payee can kill one coin of a token of 0.4.0 with its own key. The payer's take-back then gets 10001, and swaps the coins one at a time, so that the
rest come back (`the_rest_of_an_old_token_comes_back_if_its_payee_has_killed_one_coin`).

**A lock can name its coin.** We had held that nothing could protect the lasting key, and the argument below assumed that a lock cannot say what it is
worth. It can. The nonce of a lock that our wallet makes now ends in a fixed sign, the keyset and the amount, and the bank refuses the coin under any
other. A tag was the first thought, but the inputs of a `SIG_ALL` spend must agree in their tags. Naming only the amount would make a twin pay in full;
naming the keyset too means that the bank need not search the others, which was three or four reads of the disk for each locked coin in an old bank.
Payees need no change. No coin that exists is stranded: a random nonce has the sign once in 2^64.

That costs one more parse of each locked secret, which was not timed. The nonce keeps 128 random bits, and tells the bank which program made the lock.

**No fix exists for a lock that a stock payer makes to a lasting key.** Take a token of 1 that is locked to it. In one world that is an honest payment, and in another a dear coin with the same secret is on its way. The
token is the same in both, and so is all that the bank knows, since it signed both coins blind. So a wallet that takes the honest token spends the twin. Under one keyset the two have one serial, and the bank must then
refuse the dear coin. A stronger signature, as with `SIG_ALL`, changes none of that. Only a serial that covers the amount would, and every Cashu wallet asks for a coin by its secret alone. The way out is to know the
amount beforehand, which is what an invoice is: the manual has that recipe.

**Cost.** Evidence of a locked payment at a bank with a fee grows by about 5 kB. [purse-4](purse-4-old-evidence-blames-a-thief.md) has what becomes of older
files. A wallet of 0.3.0 that is given the words cannot open new locks.

**Test.** At the bank, `a_twin_cannot_use_up_a_lock_that_names_its_coin` and the simulator's mutant `LockNamesItsCoin`. In the wallet, `a_payee_that_has_forgotten_an_invoice_signs_only_for_its_amount`, `a_refund_key_signs_only_for_the_amount_of_its_payment`,
`a_signature_is_no_evidence_for_coins_that_are_worth_more_than_the_invoice`. For the locks that it makes, `no_twin_can_be_spent_of_a_coin_that_this_wallet_locks`.
