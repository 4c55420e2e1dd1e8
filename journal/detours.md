# Detours only to signers that have time

## The problem

On 31 machines at the peak, a gateway sent over half of its work to other machines' signers, although all were equally full ([load-8](bugs/load-8-a-full-bank-spreads-its-queries.md)).
The hop to the signer took 13 to 21 ms, against 0.5 under a light load, and packets cost more processor time than anything but the curve. Two rules sent the work.

- A farther signer got it if that one's queue of the moment was 4 ms shorter. Among 13 others, one nearly always is.
- Work that had waited at the gateway could go to any signer with room, and a full signer still gives every gateway a share.

Both rules are needed when [gateways are unequal](unequal-gateways.md).

## The rule

A gateway keeps, for each signer, the mean queue that *other* gateways have made at its threads in the last second. Either kind of detour now also needs the nearest signer's present queue to be twice that mean.
Work that has waited at the gateway counts as behind a full queue, of 20 ms. So idle signers are used as soon as before, and equally busy ones hardly ever.

- **The near queue is of the moment, and the far one a mean.** With a mean on both sides, detours stop once they have shortened the near mean, and the near queue then grows until the mean notices. [An earlier rule](many-machines.md#detours) of that kind had a p99 of 58 ms in the trial below.
- **The gateway's own work is left out,** or one busy gateway would keep itself from filling a signer that nobody else needs.
- **It goes by the threads' queue alone.** When stores, sequencers or links are the limit, all signers have time, and waiting work spreads as before. Starved links need that.

The simulator's `unequal-gateways`, seeds 0 to 3, offers three quarters of the best rate. Its bound is 50 ms.

| The near queue must be this many times the far mean | Best, payments a second | p99 with even gateways, ms | With one busy gateway |
|---|---|---|---|
| 0, as before | 3,868 to 3,902 | 30 to 33 | 32 to 34 |
| 1.5 | 3,954 to 3,978 | 34 to 37 | 31 to 35 |
| **2** | 3,943 to 3,974 | 34 to 37 | 32 to 38 |
| 3 | 3,970 to 4,005 | 33 to 36 | 40 to 46 |

**The price** is 3 or 4 ms of p99 with even gateways in the simulator, where a packet costs almost nothing. `tallow_gateway_detours_total` counts the operations that still go to a farther signer.
