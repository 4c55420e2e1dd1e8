# tail-1, tail-2 and tail-3: long waits after a fault, an overload or a freeze

**Open.** A model found these on one machine, while it looked for the cause of the waits of 25 s in [load-9](load-9-long-waits-after-a-zone-dies.md).

| Id | Cause |
|---|---|
| tail-1 | `tallow load` does not redial, crowds one gateway, and never hedges a request that is already a hedge. That made the waits of 25 s. |
| tail-2 | After an overload, the bank spends on refusals the time that would clear its backlog. It is [fixed](tail-2-refusals-keep-a-bank-collapsed.md). |
| tail-3 | A leader whose machine is frozen for half of the time keeps the lead. |

**No test yet.**
