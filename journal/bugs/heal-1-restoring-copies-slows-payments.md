# heal-1: restoring a dead store's copies slows payments

**Found by** `bench/heal.py`. It is open. No request failed.

On eight shared cores at half of the ceiling, p99 rose from 22 to 28 ms to about 90 while a spare copied, against a target of 50. [The journal](../healing-stores.md#figures) has the runs.
A lower priority for the copying threads did not cure it, and it has not been profiled.

**No sure test,** since it shows only in the timing of real processes.
