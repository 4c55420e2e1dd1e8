# tomb-4: a read that failed once was damage for good

**Found by** a tester of the stores (a model).

**How it showed.** Reads failed for 5 s on all three stores, and no byte changed. The bank stayed down. `recover` advised accepting a loss, and
then deleted the sound blocks.

**Cause.** Only a restart forgot damage. Donors left it out untried, and the source cut it out.

**Fix.** With each step of the scrub, a store reads up to 16 damaged stretches again, and forgets those that pass. A run that lost its file or
index is opened anew. That covers withdrawn runs, whose damage the engine now keeps in place of each reader. For the first 10 s of damage, a
store gives no lot, begins none and gives up nothing, and a recovery waits for it.

A block that fails for all of those 10 s is still given up, within the loss that the operator accepts. Keeping it until two zones hold the new
generation would save nothing, since they would hold it without that block.

**Cost.** A recovery can take 10 s longer.

**Tests.** `stores_whose_reads_failed_for_a_while_answer_again`, `runs_that_could_not_be_read_at_the_start_count_again_once_they_can`.
