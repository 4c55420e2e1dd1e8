# relic-23: `resume-mints` lets a cancelled deposit be minted, though the cancellation's note lies beside it

**Found by** a tester of recovery (a model). It was part of kb-23.

**How it showed.** A restore lost a cancellation that `treasury/cancelled/` had noted. `resume-mints` in the same folder ended the hold, and the deposit was minted.

**Cause.** The command went by the operator's word alone.

**Fix.** While mints are held, it first repeats every cancellation that is noted beside it. If it cannot, the hold stays. A core system that keeps its notes elsewhere must still repeat them itself: nothing in
the bank can show that a cancellation is missing.

**Not chosen.** It does not repeat noted rejections. The hold does not guard those, and a note that another bank left in the folder would make a refund out of nothing.

**Cost.** One call for each note.

**Test.** `resume_mints_first_repeats_the_cancellations_that_are_noted_beside_it`.
