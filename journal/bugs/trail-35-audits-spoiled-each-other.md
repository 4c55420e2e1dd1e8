# trail-35: audits that ran at once spoiled each other

**Found by** a tester of old leads (a model).

**How it showed.** Of 48 audits of a sound bank, 24 at a time, 13 ended as unknown: "no sequencer produced its books".

**Cause.** Sequencers keep the books of four audits, and stores three unfinished counts. An audit whose entry was dropped added another, which pushed out somebody else's.

**Fix.** It goes on to the latest audit entry instead, up to 32 times. That entry is later than its own, so the verdict is no older. Keeping more entries would only
move the limit, and each pins a store's files.

**Cost.** A new field in a sequencer's status.

**Test.** `audits_that_run_at_once_all_pass`.
