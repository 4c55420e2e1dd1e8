# A bank is created once

## The problem

With 0.1.0 we received a token, emptied every data folder, ran `tallow format` for each machine, issued some money, and received the
same token again. Both times the wallet said "cleared". Witnesses and the roll call cannot help, because no node remembers anything.

[The first answer](setting-up.md) was a flag that fails on a disk that is not empty, on the theory that a script which kept it would break
at the first ordinary restart. That was a wrong guess twice over. A script can ignore the failure, and on the day when the disks are empty
the flag works.

## Where evidence can live

| Place | Is lost when | Verdict |
|---|---|---|
| The data folder, or its parent | The disk is | That is the fault itself. |
| A mark added to the bundle | `rsync --delete` runs, or never gets there if the bundle is read-only | Absence must mean "no". |
| A permit deleted from the bundle | The bundle is copied again, or is read-only | Kept. Upgraded and regenerated bundles are safe, since they never had one. |
| The operator's copy of that permit | The folder is restored, or never talks to the bank | Kept. Any command that finds the bank running deletes it. |
| The user's home | A system user has none, and `format` may run as another user | No. |
| `/var/tmp` | The machine is, or after 30 days | Kept. Every user can write there, and the record need only outlast the permit. |
| The clock | It is set back | Kept. A permit expires after three days, and is refused over a week before it was issued. |

No one place is enough, so a first log needs a permit that is present, unrecorded and young. What is left: within those three days, all
disks are lost, and the bank is formatted on new machines from a copy of the bundles made before the first start.

## Two designs that need no evidence

**Mix a number from the log into the keys.** A second creation would then be another bank, which honours no old coin. But it would
refuse good coins for good, call spent ones unspent, and take old deposits again. It also changes a derivation that issued coins rest on.

**Have the operator open the bank.** The first `status` would carry a one-time order. A script that goes straight to `issue` has no
`admin/`, so setting up would gain a step, and a restored `admin/` would open the bank again just by looking at it.

## No override

The first sketch had `tallow permit`, for the operator who comes late. The backup that the manual asks for is taken right after `init`,
so on the worst day it says "never started", and the command would rest on the operator's word, as `vouch` did. It is not needed: a bank that
has never run holds nothing, so it can be made again with other keys. Mistaking a lost bank for an unstarted one then gives a second,
empty bank, and harms nothing. The cost is a second key ceremony, which `--start-within` avoids.

## Interruptions

Using the permit first can strand an honest operator, and writing the log first can leave the permit alive. So the order is: mark the data
folder, use the permit, write the log, remove the mark. A marked folder may be finished without a permit. A node removes the mark before it
runs, so an empty log is only ever written for a sequencer that has never voted.

`start --new-bank` now starts the nodes whatever the verdict. If it refused, a script that keeps the flag could not bring back a machine
with a new disk.

The first test with a relative `--used-permits` found that the record was not written, and that nothing said so, because deleting the permit
counted as success. The path is now made absolute, and a missing record is reported.
