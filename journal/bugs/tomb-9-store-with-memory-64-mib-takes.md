# tomb-9: A store with `memory = "64 MiB"` takes up to three times that, most of all while it copies or is copied

**Found by** a tester of the stores (a model). It is **open**, and this is that tester's report.

**Rank:** 4. **Needs:** one ordinary fault (a store gets a new disk), and a small budget that `init` accepts

**Promise:** docs/stores.md: "A store's `memory` covers the whole process."

## Steps
1. Give each store 64 MiB. Clear 125,000 payments of five coins, and run an audit.
2. Start one store on an empty disk, and let it refill.
3. Read each store's `VmHWM`.

## Expected
At most 64 MiB, or a plan that is refused.

## Got
All three reach 83 to 109 MiB. 2 runs of 2. In one run of ten minutes with moves and repairs, they reached 132, 172 and 205 MiB. A limit on the process that is set by this page would kill the two sound replicas during the third one's refill.

## Cause
The engine gets all but 24 MiB of such a budget (crates/roles/store/src/config.rs:91). An idle store with no records already takes 30 MiB. Copies, recounts and what the allocator keeps come on top. Which of those grows most was not measured. The plan has no lower limit that fits (crates/server/setup/src/plan/nodes.rs:132).

## Control
With 512 MiB the peaks are under 150. With 128 MiB and more payments they were 110 to 129.

## A fix to try
Keep back a fixed amount that covers the program and a copy, and refuse a budget below that.

## Test

See its [known issue](../../README.md#known-issues).
