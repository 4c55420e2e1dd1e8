# relic-11: Pooling a returned zone keeps its spends, but not its new treasury key, its pause or its removal of an operator

**Found by** a tester of recovery (a model). It is **open**, and this is that tester's report.

**Rank:** 2. **Needs:** several faults (one zone lags, one is silent, one loses its disks), with two operators' folders

**Promise:** docs/recovery.md: changes "are kept, as far as `admin/` or any node in reach knows of them". This goes beyond row kb-24, since a node in reach does remember.

## Steps

1. Stop zone c. Run `rotate treasury`, `pause payouts` and `operators remove eve`, and swap a coin.
2. Stop zone a, and empty zone b's disks. From another operator's folder, recover b and c with `--accept-loss 0`.
3. Start zone a, and run that command again, which pools it.

## Expected

The three changes hold again, as the swap does.

## Got

The coin is `SPENT`. But a note of the replaced key for 1,048,576 clears, a melt clears, and eve freezes a keyset, in 3 runs of 3. `recover` names none of the three, and gives only its usual advice to repeat recent commands.

## Cause

crates/roles/admin/src/recover/choose/views.rs:45 keeps only views with a higher edition than the lead's, and an earlier generation's never is. crates/roles/admin/src/recover/plan/amend.rs:24 takes only keysets and payouts from other histories. By reading, terms, the feed key and the receipt key of a `revoke` are lost likewise (lines 92 to 97).

## Control

Zone a returns before any recovery. The note gets 400, the melt 503, and eve is refused.

## A fix to try

Merge every restriction of each pooled history: pauses, revoked certificates, replaced keys and receipt keys. If each side has replaced the treasury's key, let neither work.

## Test

`known-bugs/relic-11.py`.
