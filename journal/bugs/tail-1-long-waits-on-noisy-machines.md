# tail-1, tail-2 and tail-3: long waits after a fault, an overload or a freeze

A model found these on one machine, while it looked for the cause of the waits of 25 s in [load-9](load-9-long-waits-after-a-zone-dies.md).

| Id | Cause |
|---|---|
| tail-1 | `tallow load` did not redial, crowded one gateway, and never hedged a request that was already a hedge. That made the waits of 25 s. It is [fixed](../clients-failover.md), and tested in the generator's `tests.rs` and `driver/tests.rs`. |
| tail-2 | After an overload, the bank spends on refusals the time that would clear its backlog. It is [fixed](tail-2-refusals-keep-a-bank-collapsed.md). |
| tail-3 | A leader whose machine is frozen for half of the time kept the lead, since it was judged by its median round trip. It is [fixed](../noisy-machines.md), and tested by `a_leader_that_is_often_frozen_hands_over`. |
