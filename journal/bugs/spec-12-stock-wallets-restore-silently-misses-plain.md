# spec-12: other wallets' restores miss the uncollected tokens of `pay` and `send`

**Found by** a tester of stock wallets and standards (a model). It has **no fix**, and `tallow wallet restore` finds the money.

**How it shows.** A wallet with 1,000 runs `send 900 --order gift`, and is lost with the token. cdk-cli restores 100. `tallow wallet restore` finds it all.

**Cause.** Such a token's secrets follow from its id, so that every copy makes the same token again. Other wallets look only on NUT-13's counters.

**Proof.** Suppose that the token were on counters. In one run it is lost with the folder, and in the other its payee has it and has yet to collect it. The bank has the same records, and NUT-13's restore counts every unspent
coin on a counter as the wallet's own. That is right in the first run. In the second the restored wallet spends the payee's coins, and a payment that was reported as made is void without anybody having settled it.
A restore that asks for no ids must treat both runs alike. This wallet promises that the same id gives the same token after any restore, so its tokens must be where such a restore does not take them.

**Weighed.** Counters, with the first in the sealed note, would keep only this wallet's restore from taking them, and only until the note's keyset is archived.

**Marked test.** `the_coins_of_a_named_token_are_where_other_wallets_restore_them`.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Put the token on counters, and name its first counter at the bank.** A name lasts for ever, so this wallet's restore could then leave the token alone also after the note is archived. That beats the paragraph "Weighed".
  But no other wallet asks for names, so its restore would spend a token that the payee still holds.
- **Accept that, as stock wallets do for their own tokens.** That trades this bug for a worse one. Today the owner sees too little until `tallow wallet restore`. Then a payee would lose a payment for good.

**Verdict:** it stands. NUT-13's restore asks the same in both runs, so any design fails one of them, and this design fails the one that loses nothing.
