# hinge-3: `recover` refused for want of slots that the removed stores held

- **Found by** a tester of the recovery's fixes (a model), on real processes.
- **How it showed.** The bank of [crate-3](crate-3-only-founders-were-asked.md), with one zone's newest machine down. Three old stores ran with every record, and `recover` said that no store held the slots.
- **Cause.** It asked the former members only once it had a plan with doubts. Without them it had no plan.
- **Fix.** It also asks them when no store that answers holds some slots. One whose removal any node that answers has seen is still not asked.
- **Cost.** Such a refusal can come 3 s later.
- **Test.** `a_removed_store_that_only_the_folder_knows_of_is_asked_for_slots_that_no_other_holds`.
