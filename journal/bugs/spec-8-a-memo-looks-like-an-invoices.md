# spec-8: the second of two tokens whose memo looks like an invoice's is refused

**Found by** a tester of stock wallets and standards (a model). It has **no fix**, and loses nothing.

**How it shows.** Two tokens of one amount have the memo `invoice` and the same 24 hex digits. The second gives 3, and stays its payer's, who can send it again with another memo.

**Cause.** That is the memo of a payment of this wallet's invoices. A wallet that lacks the invoice may be a snapshot, so it uses up the sale's name all the same.

**Proof.** Take a snapshot of a wallet. In one run the original then writes an invoice with the id X, and is lost, and two payers each pay that invoice. In the other it writes none, and a stranger puts `invoice X` on two tokens.
Writing an invoice sends the bank nothing, and X is a hash of a random nonce, which the seed cannot recognise. So the snapshot sees the same bytes. In the first run it must refuse the second token, since an invoice is paid once.

**Weighed.** A check in new ids would tell new invoices from a stranger's text. But a memo without the check may be that of an open invoice of 0.6.0 or earlier, which never expires, so the wallet would still have to refuse.
Only a seed that is known never to have met those releases could gain, and its words do not say that.

**Marked test.** `two_tokens_whose_memo_only_looks_like_an_invoices_both_clear`.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Let only a folder that `init` made since 0.7.0 demand a check in the id.** The folder does know its age, which the proof overlooks. But an order's id must be the same in a wallet that is restored from the words, and those do not.
  The id is also a hash that payers work out, so a check of 16 bits would take 65,536 tries for each order.
- **Put the check in the memo.** The payer writes the memo, and a payer of 0.6.0 writes only the id.
- **Take both tokens, and call neither a payment of the invoice.** Each of two payers would then have a receipt with the invoice's mark, though no copy of a wallet may take a second token.

**Verdict:** it stands. Nothing is lost, since the refused token stays its payer's.
