# What a loss holds back, and what ends each hold

**Problem.** A loss can undo anything recent. Testers showed three holds that were missing or ended too soon, each of which cost money: a [freeze](bugs/ebb-9-a-restore-undoes-a-freeze.md),
a [redemption](bugs/ebb-2-a-hold-ends-before-redemptions-are-repeated.md) and [the time](bugs/sim-7202768-a-keyset-stays-unknown-after-a-loss.md). The two checklists also differed, and one lacked three steps.

**The rule.** A hold begins with the recovery's first entry. The step that removes its danger must be possible under it, and the hold ends only after that step. So no order of the operator's work is unsafe. A wrong one gets a refusal or a 503.

| Danger | Held | Passes the hold | Ends by |
|---|---|---|---|
| A lost freeze, revocation or key | New spends and new coins | Operators' commands, retries, queries, deposits' reports | `resume payments` |
| A lost cancellation or redemption | Mints and new redemptions | Repeats that say `again` | `resume-mints`, after it has made the repeats that it knows of |
| Lost keysets, and sales that were refused as late | New seeds and terms, and late spends | `confirm-time` | Log time passing the wall clocks' time at the leader's start |

The options below were weighed by reading. None was timed, since none is on a payment's path: the leader's only new work is to see that the set of pauses is empty.

## Freezes

| Option | Verdict |
|---|---|
| `recover --freeze` | It helps only an operator who remembers, and who knows the flag. The default would still lose. |
| Freeze every keyset | The operator could no longer tell real freezes from these, and `rotate seed` would open an unfrozen keyset. |
| Hold spends until `resume-mints` | No new command. But payments would wait for the core system to repeat its deposits, which can take hours. |
| Pause only if no operator's folder is in reach | A folder that was restored from a backup looks like the live one. |
| **A pause of payments, at every unknown loss** | Chosen. Pauses already survive recoveries, and show in `status` and in the 503's reason. It also gives `rotate seed` its turn before wallets return. |

`--changes-are-current` skips the pause, as `--disks-are-current` skips another wait. It is for a script that must behave as with release 0.7.0.

## Redemptions

| Option | Verdict |
|---|---|
| A second hold, for redemptions alone | It needs a new field in the ledger. A bank could also run for years with that hold forgotten. |
| A new kind of claim for a repeat | A retry's repair claim already passes the hold, writes to a retired keyset, and is booked rightly whether or not the books count the spend. |
| **One hold, and repeats as retries** | Chosen. The leader refuses such a claim in a bank that has had no loss, since it meets no cap. |

The first version ended the hold whenever `treasury/` was present. But `rotate treasury` makes an empty one in a restored folder, and a stale copy is no better. The second demanded that the folder had noted all the redemptions that the books count, which passes a copy that was restored with the disks. So now only the operator's word ends it ([notary-4](bugs/notary-4-a-restored-treasury-folder-passes-for-the-live-one.md)).
