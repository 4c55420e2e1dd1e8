# heal-1: restoring a dead store's copies slows payments

**Found by** `bench/heal.py`. It is open. No request failed.

On eight shared cores at half of the ceiling, p99 rose from about 25 ms to about 90 while a spare copied, against a target of 50.

**Cause.** A copy is bound by the processor, and its threads took cores from payments whatever their niceness.

**A partial fix.** Those threads now use only idle cores. p99 is 49 to 83 ms, and the copy is slower. [The journal](../healing-stores.md#copying-on-idle-cores) has the runs, and what is left.

**Why the copy is slow.** It costs about a second of processor for each 50 MB: 29% to read records at the peers, 26% to write them, 32% in the spare's merges and filters, and the rest in event loops.
A bank at half of its ceiling leaves 1.3 to 1.5 of 8 cores idle, which allows roughly 70 MB/s, against the 87 to 116 measured. So the rate and p99 compete for the same cores, and no setting improves both.

**What is left of the delay.** The merges and the event loops, over two fifths of that time, still run at ordinary priority. That they cause the rest is likely, and has not been shown.
A merge cannot simply go to idle cores too: it is one long job, and a store that starves it stops taking payments. Sending whole runs would remove the writing and the merges, but is a second way of copying.

**No sure test,** since it shows only in the timing of real processes.
