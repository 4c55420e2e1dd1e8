# sim-900012: the judge counted the records of a disk that had been destroyed

**Found by** fresh seeds of the simulator, as `900012 --disaster second-loss`. The bank was right, and the judge is fixed.

**How it showed.** `FalseReport`: after a recovery, a store called a record absent that the judge held to be kept.

**Cause.** `recover` sealed a store at position 31, and the store was then given its backup from position 23. The command noticed, sealed that disk for the same generation, and went on from 23 with an unknown loss.
The judge read a store's disk only at its first seal for a generation, so it took the records of the destroyed disk for the source's.

**Fix.** It reads the disk again if the store reports the same seal from an earlier position. A store that has gone on since its seal is judged as before.

**A second reader** (a model) agreed. The judge does not ask why the store went back, so a store that lost synced records by itself after its seal would be read again too. The recovery must then still state the loss.
