# alarm-1: a restart cleared the alarm `books`

**Found by** reading, as a lead about the treasury. It first got only a sentence in the manual.

**How it showed.** A spend of more than a keyset had issued was refused, and the leader raised the alarm. Once that sequencer had restarted, no node had it, so `status` was green with stolen keys in use.
A change of leader did harm too: `recover --accept-loss` asks only the leader whether an overdraft was refused, and so said "It has had no loss" beside the alarm.

**Cause.** The refusal was a fact about the bank, and was kept in one process's memory.

**The rule.** Once a signer has been told of a keyset's overdraft, the alarm stands until that keyset is frozen or expired, or more loss is accepted. That must hold through restarts, elections, lost disks and snapshots.

**Fix.** The leader appends one entry for each such keyset, and the ledger keeps the set. The verdict waits for that entry. A deposed leader may take a good coin for forged, but its entry cannot commit.
A file on the one sequencer would have survived a restart, but neither an election nor a lost disk.

The alarms for a faulty signer and for the deposits' total stay in memory. They report an event, and end after ten minutes in any case.

**Cost.** A new kind of entry, and a bit in the stored ledger. Each sequencer now shows the alarm, and a restart is no longer a way to silence it. A restore from before the entry loses it, like any other.

**Test.** `the_alarm_for_an_overdraft_outlives_every_process_and_disk_that_saw_it`, which failed at the first restart.
