# heal-1: restoring a dead store's copies slows payments

**Found by** `bench/heal.py`. It is open. No request failed.

On eight shared cores at half of the ceiling, p99 rose from about 25 ms to about 90 while a spare copied, against a target of 50.

**Cause.** A copy is bound by the processor, and its threads took cores from payments whatever their niceness.

**A partial fix.** Those threads now use only idle cores. p99 is 49 to 83 ms, and the copy is slower. [The journal](../healing-stores.md#copying-on-idle-cores) has the runs, and what is left.

**No sure test,** since it shows only in the timing of real processes.
