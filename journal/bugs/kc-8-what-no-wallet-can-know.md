# kc-8, 9, 11, 12, 14, 15, 16, 18, 20, 25, 26: limits of the wallet

**Found by** a reader of the project's own documents (a model). All are **open**. The marked tests are in
`crates/clients/wallet/tests/wallet/limits.rs` and `legacy.rs`, and that of kc-16 is with the database's. Those of kc-26 are in `interop/`. None shows
its underpaid fee: Nutshell and cdk-cli each paid eight amounts from one coin at 700 ppk, and added enough every time.

## No fix is possible

| Id | Limit | Why |
|---|---|---|
| kc-8 | The words pay again an invoice that 0.3.0 paid, and miss a locked token of 0.4.0 | That swap had no name or note. A seed that paid this invoice and one that paid another of its amount left the same records. |
| kc-9 | A restored shop lacks a sale's evidence and excess, and its orders | Receipts are filed under the token's coins, which only the lost folder and the payer knew. A record that led from the shop to them would link its sales. Shown the token, the shop learns both. |
| kc-11 | Coins expire in a wallet that is not run | This was wrong, and is [fixed](kc-11-an-expired-coin-is-lost.md). |
| kc-12 | A copy takes other terms for an unpaid invoice, and counts a spent coin | Writing an invoice sends the bank nothing, so the copy's world is that in which none was written. A snapshot could ask about every coin at each `balance`, which would tie them together at the bank. |
| kc-15 | Nobody learns who spent an archived coin, or one of a payer of 0.3.0 | A tombstone has no spend id or mark, and that release made no mark. |
| kc-18 | Past payees know counters of a 0.1.0 wallet, and old tokens hold a password | Those bytes are in other hands. One old phrase in a million has today's mark by chance, and the words are all that a restore has. |
| kc-20 | A good token gets 3 for a lapsed invoice of 0.3.0 | Only the invoice's own outputs tell whether a lost copy was paid. On others it could be paid twice. The token stays its payer's. The row's other half was trail-18. |
| kc-26 | cdk-cli and Nutshell miss keysets, stop at gaps and underpay fees | The faults are in those programs, and the gaps are signed already. |

## A fix exists, and is not built

- **kc-14.** A teller turns bearer coins into a payout, so it must see them. Encrypting the seed needs a passphrase at each unattended start, and TLS in the
  merchant's server needs its certificates. Both are new features.
- **kc-16.** An old page passes its own checksum. Only its parent's checksum exposes it, which redb reads only in a repair. `check_integrity` at each opening
  reads the whole file, 2.4 GB for a million sales, and misses a page that is dropped while a server runs. A true fix checks on each read, inside redb.
- **kc-25.** A wallet whose lives are shorter than one payment's commits ends none. Refusing new orders while old ones are open would bound its backlog, and
  let one frozen payment stop all others.
