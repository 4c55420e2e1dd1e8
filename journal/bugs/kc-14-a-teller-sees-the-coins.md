# kc-14: the merchant's ports were plain HTTP, and a teller's operator can spend a customer's token

**Found by** a reader of the project's own documents (a model).

## The ports: fixed

A token, a ticket and a shop's key are each money, and `serve` would carry them in the clear on any address. Each port now takes a certificate, and plain HTTP is refused off loopback unless a proxy is declared.

| Option | Why not |
|---|---|
| One certificate for both ports | The usual server has a public name for payers, and a shop's program on loopback or a private name. |
| Require `--behind-proxy` for the public port too | An `https://` `--public-url` already says that, and is what the manual advised. Those servers need no change. |
| The gateway's TLS code | It offers HTTP/2, which this server does not speak, and would bring the whole gateway into a client's crate. |

**Tests.** `crates/tallow/tests/merchant/tls.rs`.

## The teller: no fix

**Proof for a payout.** A plain coin is its secret and the bank's signature, and both a melt and a swap need exactly those. The teller exists for wallets that can only hand out a token, so it must be given
enough to melt that token to an account that the wallet never saw. Take two runs with one token. In one the customer names account X. In the other the customer names Y, and the operator melts to X. The bank gets the same
request, and must pay it in the first. A lock does not help: a stock wallet can lock a token to a key, but not to an account, so the key's holder again chooses.

**Proof for a top-up.** The token must reach a wallet that cannot mint, so something else must unblind the coins. If the server does, it knows them. If the page does, the operator wrote the page, and the customer's browser
cannot tell an honest script from one that also sends the coins home.

**What to do.** Use a teller that the bank runs, since the bank is trusted with the money anyway, and receive each token at once. `tallow wallet` and cashu-ts need no teller.

Everybody but the operator is now kept out: see [quote-1](kc-13-a-quote-alone-collects-no-money.md).

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Lock the token to an account.** A stock wallet can do that after all, if the key is a hash of the account and the bank melts such coins only to it. But the wallet gets that key from the teller's page, so the operator chooses it,
  and no customer can check a hash by eye.
- **Lock a top-up's coins to the customer's key.** The operator's page or server still makes the outputs, and can leave the lock out or mint to its own.

**Verdict:** it stands. The bank's half now has a marked test, `a_teller_cannot_melt_a_token_to_another_account`.
