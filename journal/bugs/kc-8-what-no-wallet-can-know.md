# kc-8, 9, 11, 12, 14, 15, 16, 18, 20, 25, 26: limits of the wallet

**Found by** a reader of the project's own documents (a model). Those below are **open**. [kc-8](awning-15-an-old-refund-is-made-after-a-restore.md), [kc-16](kc-16-a-dropped-write.md) and
[kc-9, 12, 15, 18 and 20](kc-9-what-only-a-lost-folder-knew.md) have files of their own. The marked tests are in
`crates/clients/wallet/tests/wallet/limits.rs`. Those of kc-26 are in `interop/`. None shows
its underpaid fee: Nutshell and cdk-cli each paid eight amounts from one coin at 700 ppk, and added enough every time.

## No fix is possible

| Id | Limit | Why |
|---|---|---|
| kc-11 | Coins expire in a wallet that is not run | This was wrong, and is [fixed](kc-11-an-expired-coin-is-lost.md). |
| kc-26 | cdk-cli and Nutshell miss keysets, stop at gaps and underpay fees | The faults are in those programs, and the gaps are signed already. |

## A fix exists, and is not built

- **kc-14.** A teller turns bearer coins into a payout, so it must see them. Encrypting the seed needs a passphrase at each unattended start, and TLS in the
  merchant's server needs its certificates. Both have since been built: see [the ports](kc-14-a-teller-sees-the-coins.md) and [the storage key](kc-14-wallets-are-not-encrypted.md).
- **kc-25** has since been [fixed](commit-1-a-wallet-dies-faster-than-it-settles.md).
