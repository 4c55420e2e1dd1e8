# sim-9400074: a store that was pooling passed for one that had deleted a range

**Found by** the simulator, in `tallow-sim 9400074 --heal --spares` at e622cbd6: "node 11 deleted the last sound copy of the slots 8000-ffff". **Nothing was deleted.** The fault was the observer's.

**How it showed.** Most disks went back to backups. Store 11 then held every slot as of position 40, though a later placement, in the lost history, had moved half of them away. At 21.107 s `recover` told it to pool records, as the source of that half.
At 21.119 s its status named no complete slot. Its position and its size on disk, 50,048 bytes, were the same before and after.

**Cause.** A store that has pooled serves nothing until the recovery ends, and says so by naming no slot. The observer took any slot that a store stops naming, and that the newest placement does not give it, for deleted.
It had an exception for this very case, but only for a store at position zero.

**Fix.** The exception is now the real condition: the store has been told to pool in this generation, and names no slot at all. That replaces the exception for position zero.
The observer reads such a store's disk at its seal and when it enters the next generation, and there still demands that no record was given up. With only this change, the seed passed.
That still excused a store whose recovery was abandoned. So the observer now reads the disk each time that such a store names no slot, and excuses only the slots that are whole there.

**Tests.** `a_store_that_stops_serving_while_it_pools_must_keep_its_slots_on_disk` for the observer. `a_store_that_has_pooled_serves_nothing_until_a_recovery_names_it` already showed that the store keeps its records.
