# What testers tried towards 0.8.0, and the leads that nobody has run

Every tester was a model, on real processes. The finds have files in [bugs](bugs). This entry keeps the rest.

## What held

| Part | Program | What was run |
|---|---|---|
| The core, by a record | 0.7.0 | 296,588 requests and 1,148 faults on 9 banks, mostly at `at_risk = 0`, with lost ranges, frozen images and floods. No double spend, changed retry or forgotten spend. |
| The operator's tools | 0.7.0 | 100 random operations with 52 commands killed, and 20 regions lost around an `apply`. No spend was lost. |
| Clients | 0.7.0 | 137 power cuts, 1,021 orders under kills and restores, and 30,412 mutated inputs |
| The archive's fixes | cdb3c122 | 20 moves under load and faults, 9 restores, and a loaded bank of 0.7.0 that was upgraded and restored |
| Recovery's fixes | b844f19e | The checklist in several orders, 14 restores of which 11 were interrupted, and records of 157,816 requests. No rule on money was broken. |
| The fixes of shops and storage | e276fda2 | Wallets and a shop of 0.7.0, 19 kills and 2,452 flipped bits in Node, and about 350 failed writes in commands |
| The wallet's fixes | ec1cbf13 | 80 payments that 0.7.0 began and this release repeated, and 40 wallets through two rollbacks. Nothing was paid twice. |
| The gateway's queue | 2592a452, 57c10b16 | 36,027 checked spends through 21 faults, and 16 bursts, none of which stuck |
| The core after the work on speed, by a record | 4d2c5ab9, 40842dff | 181,647 requests and about 1,500 faults in 7 records, with deposed leaders and one-way cuts, and two upgrades of a loaded bank of 0.7.0. No stale "unspent", changed retry or double spend. Three records had faults of the harness, which left totals unjudged in two and service in two. Only two had enough load to batch much. |
| The archive's overlapped writes | 4d2c5ab9 | Four restores while the old region was under load, with 23,000 answered swaps, an upgrade, a move and faults through pruning. It found ferry-1 to ferry-4. |
| The later fixes of wallets | 40842dff | About 70 wallets with lost replies across archiving, 403 rejected payouts after restores, and a Node wallet through 46 kills, 54 cuts and 516 flipped bits. It found purse-1 and purse-2. |

The checker flagged all three records of b844f19e for their service. Its probes spend the treasury's notes, which now wait for the archive, and it does not know the pause after a loss.
A harness written for 0.7.0 must probe with coins, run `resume payments` after an accepted loss, and give `resume-mints --redemptions-repeated`. Without that, a script can pass because nothing clears.

## Fixes that no second tester has tried

ebb-5, annal-3, annal-4, relic-19, quake-2, scribe-1, scribe-2, cairn-6, steward-3, steward-9 and sim-9100002; pouch-1, 3, 4, 7, 9 and 10; helm-6 and famine-5; the checkout page; and every fix of a find by digger, notary, porter, tinker or usher.
Nor has one tried the fixes of ferry-1 to ferry-4 (above all, a lost end in a bank with bases and a trimmed log), purse-1, purse-2, ember-2, shelf-4, famine-3, annal-2, helm-1 to helm-9, load-11, sim-1554 or sim-1625.

## Seen, and not traced

- One of the operator's 100 operations stalled payments: `apply` within a second of the copy in "Giving it up", just after the bucket had died. A script did not show it again.
- 19 of 136 runs of `verify-archive` beside pruning exited with 1, and their output was not kept. Two of 9 restores took 37 s, not 8, on a busy machine.
- Four nodes of two banks died of SIGHUP at once, probably from the tester's shell.
- Chaos's `recover-killed` (seed 12345, at 9e56b477) ran out of time in its closing sweep, at a load average of 250.
- After one outage the load generator counted about 2,450 failures, perhaps from a change of keyset, and 18 swaps of one burst did not clear, perhaps from a full lane.
- After syncs slow to 100 to 140 ms, an overload's backlog nearly stands still for 4 to 6 s. With bucket writes of 6 s, `/ready` flaps while payments clear.
- `recover --archive-is-current` with bundles that were not copied fences in a loop, and never says to copy them.
- While the time is in doubt after a restore, `wallet balance` takes 60 s and exits with 4.
- A `rotate treasury` that times out while the bucket is down takes effect when it returns.
- After a real partial loss, `outstanding` was too high, within `unrecorded`. The manual mentions only too low.
- After restores with 403 withdrawals at a bank with a fee, two balances were 52 and 66 short, probably by fees.
- With starved disks or links, a bank takes 6 to over 8 s to recover. Giving a small backlog all of the room has not been ruled out as the cause.
- At full size, the slowest 1% spend longer committing than in 0.7.0, and a pause of 1 s past the peak brought 940,000 503s and reset connections. [The runs](where-the-time-goes.md#after-the-work-on-speed) are not traced.
- The load trial `rude-clients` fails in seeds 2 and 5, which CI does not run. Two of CI's are close to their bounds: `overload-in-batches` 15, and `slower-for-good` 9.

## Leads

**The bank**

- After an interrupted `recover --drill`, a plain `recover` advises a command without `--drill`.
- An operator whose removal was lost can run `resume payments`. After any accepted loss, `again` passes the cap on redemptions for ever.
- An `apply` that is refused leaves `archive-former.json` in the vault.
- `recover --without archive` at `at_risk = 0` with an unreadable last object. At `"unlimited"` it gives up the unread chain for good.
- In a bank with `unrecorded` above 0, a forged tag may turn an ordinary spend into a repair, which is not counted.
- A refund with an owner's password has one spend id with or without a `pubkey`, so a 12002 for the keyed form may not be final.
- A batch over 64 MiB ends with 503s, also for spends in doubt. A paused gateway's spend is begun again as if it had made no claim.
- The simulator has no moves of the archive, drills, redemptions with `again`, or marks in stores' folders.
- The lasting record of each wallet's swap (ebb-12) has not been timed or sized, since the generator does not send it. A restore with `--newest-first` reads all such records before it opens, and mending after a loss does not write one again.
- Small status queries now share the signer's computing threads with payments. A flood of them beside payments has not been timed.
- While the old region still writes, `recover --archive-is-current` refused in two tries of two. `--accept-loss 0` works, but records an unknown loss where there was none.

**Clients**

- A JavaScript call whose storage never answers keeps the lock of every tab.
- Four background requests that are never answered would hold all of a server's places.
- Copying a busy Node wallet's folder can fail with ENOENT. Two users on one Node wallet were not tried.
- A tab of 0.7.0 that is still open gets `storage_damaged` once this release has opened its wallet.
- One open order whose `PUT` gets a lasting 409 stops `examples/shop.py` from reading its feed.
- A captive portal's 200 in plain text or UTF-16 still counts as a payee's acceptance.
