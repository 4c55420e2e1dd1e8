# relic-10: A recovery from an older `admin/` kills every coin of a new seed for good, though each signer has that seed

**Found by** a tester of recovery (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** several faults (every disk restored), an accepted loss, and two operators' folders

**Promise:** docs/promises.md: "No coin is burned". docs/recovery.md: the coins that lost spends issued "can be spent". This is row kb-24.

## Steps

1. In a bank with no archive, back up every disk. A second operator has a copy of `admin/`.
2. The vault's holder runs `rotate seed`, and copies the bundles. A customer gets a coin of the new keyset.
3. Restore the backups. The second operator runs `recover --accept-loss 64`.
4. Spend the coin. Then have the vault's holder run `recover`, `recover --accept-loss 64` and `rotate seed`, and spend it again.

## Expected

`recover` refuses, since the signers have a seed that no log names. Or the coin gets a 503, and clears once the newer folder has been used.

## Got

The coin gets a final 12001 both times, in 3 runs of 3. The newer folder, which lists its keyset, is told "There is nothing to recover". Running `rotate` again, as the manual says, makes a third seed.

## Cause

crates/roles/admin/src/recover/choose/views.rs:40 learns keysets only from views, and a signer forgets its view when it restarts. Nothing compares the signers' seeds with the result. crates/roles/admin/src/recover/mod.rs:261 returns for a running bank before it looks at the folder's view.

## Control

The vault's holder runs step 3. The keyset is kept, and the coin clears.

## A fix to try

Have `recover` stop at a seed that a signer has and no view names. Let it add a folder's keysets to a running bank, and give an unknown keyset a 503 meanwhile.

## Test

See its [known issue](../../README.md#known-issues).
