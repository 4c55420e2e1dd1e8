# short-2: a locked payment with no token yet is lost with the folder

**Found by** a tester of the wallet (a model), on real processes. Release 0.3.0 has it too.

**How it showed.** `pay` of a locked invoice for 600 lost its reply and gave 4. The folder was lost, and the words restored 400 of 1,000.

**Cause.** Locked outputs are random, since their payee sees their secrets. Only the folder and the token have them.

**Fix.** A locked coin's nonce and blinding factor come from the seed, the payment's id, its amount, keyset, payee and locktime. The words give none of those, so the swap that makes the token
carries them, encrypted, in the witness of one input, where the bank keeps a mark. A scan meets that input, rebuilds the payment and lists it as unsettled. See [the core](../wallet-core.md).

**Cost.** The bank keeps 96 more bytes for each locked payment. It gives them until that input's keyset is archived, which is a year or more for a wallet that refreshes its coins. Payments of 0.4.0 and earlier stay as they were.

**Test.** `the_words_restore_a_locked_payment_whose_token_was_never_shown`, and the market, whose fires no longer spare a locked payment.
