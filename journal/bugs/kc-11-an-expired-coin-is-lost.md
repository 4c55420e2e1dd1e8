# kc-11: coins that expired were lost

**Found by** the project's own reading, and reproduced with stock wallets by a tester (a model). **Fixed.**

**Symptom.** Coins lasted four minutes. Each wallet had 1,000, and tried 25 payments of 5. The rest of the money in cashu-ts and cdk-cli was then refused as expired, and Nutshell's
in one run of three. Our wallet lost nothing while it was used, and everything while it was idle.

**Cause.** Only its holder can renew a coin, and nothing took an expired one.

**Fix.** `tallow treasury redeem` pays once for a genuine coin that is expired, unspent and not revoked. [The design](../redemption.md) has the options.

**What stays lost.**

| Case | Why |
|---|---|
| The keyset is revoked | A thief has its keys, so a forgery looks the same. |
| Only the words are left, and the keyset is archived | The bank has deleted the outputs, so nothing can give the coins' signatures back. |
| The keyset is archived, and the coin's secret was also spent in another archived keyset | Tombstones name no keyset. No wallet that we know of uses a plain secret twice. |

**Tests.** `a_wallet_that_is_not_run_gets_its_money_back_after_its_keyset_is_archived`, `a_token_of_mixed_coins_gives_back_each_that_is_good`, the signer's `redemptions`, and the
simulator's rules in `mutants/redemption.toml`.
