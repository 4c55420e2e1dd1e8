# gate-4: the simulator's judge excuses a held mint after any recovery

**Found by** a review of the hold on mints (a model), by reading. It was a gap in the judge, and no fault of the bank.

**Cause.** The fix of [ledger-1](ledger-1-a-cancellation-without-a-note.md) excused `MintsHeld` in every generation but the first, so a recovery that lost nothing could have held mints unnoticed.

**Fix.** It is excused only in a generation whose recovery has a loss, or goes on from books that hold mints. It is still excused there after `resume-mints`.

**Test.** With `holds_mints: true` for every recovery in `admin/src/recover/mod.rs`, seed 148 failed with `BadEntry` and `MintsHeld`. Without that edit, the seeds `0..2000` pass. No test in the suite repeats this.
