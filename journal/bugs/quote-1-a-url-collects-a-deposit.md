# quote-1: whoever reads a wallet's URLs takes its deposit

**Found by** a reader of the clients (a model).

**How it showed.** The wallet asked whether a deposit was paid with `GET /v1/mint/quote/treasury/QUOTE`, and the quote had no key. A reader of
that URL minted a deposit of 500, and its owner had 0. The same call carried the password of each withdrawal's refund, for 30 days.

**Fix for deposits.** Each quote is locked to a key (NUT-20). The key follows from the seed and the quote's nonce, so the words give it back.
The nonce has a new derivation too. Otherwise a reader could strip the key from a new quote, and would have the old one.

A quote's request covers its key, so one order now has two possible requests, and a lost copy of 0.6.0 may have shown the old one. A wallet
that was upgraded or restored asks about both. The old quote takes the order only while the new one is unpaid, and a request that was
shown stays watched. Otherwise a reader could pay and mint the old quote, and the wallet would stop watching the one that its owner then pays.

**Fix for refunds.** The wallet asks whether the *melt's* quote is rejected, and then mints at once. It asks about the refund's quote only after a 20002.

| Also weighed | Why not |
|---|---|
| Ask about the refund with a blank password. | The bank calls a refund with a wrong password unpaid. |
| Ask about the refund once the melt is rejected. | A pause of mints gives the reader all the time that it needs. |
| Bind a key into the melt's nonce. | That changes the melt quote of an order. If a recovery lost a melt of 0.6.0, a restored wallet would send it again under another quote, and the core system would pay twice. |

**Moved outputs (kc-13).** NUT-20's signature covers no keyset, so whoever carried a mint can send it again under the next one. The order keeps
the outputs of its refused mints. If the quote turns out to be minted, the wallet restores them under the later keysets, and swaps what it finds.

**What is left.** A quote that 0.6.0 made has no key, and its readers have seen it. The bank cannot tell them from the owner.
Moved outputs are on no counter of their keyset, so the words miss them if the folder is lost before the wallet next runs.

**Tests.** `whoever_reads_a_wallets_urls_gets_neither_its_deposit_nor_its_refund`, `a_signed_mint_that_its_carrier_moves_to_a_later_keyset_is_found`,
and for old quotes `a_wallet_carries_on_from_its_folder_a_backup_or_its_words`.
