# bobbin-4, loom-2: an abandoned recovery makes a tail pass for committed

**Found by** a tester of the core (a model), by reading, and then shown on real processes. An earlier tester's report of "a double spend" was lost
but for those words. This bug took its id, and may be another.

**How it showed.** Only the leader wrote a swap, and the power failed. A recovery that kept the swap was interrupted, and the nodes that had
taken it in died. A second recovery went on without them. Another swap took the coin, and the first got 11001. The nodes then returned and
stopped the bank, and a third recovery pooled the first swap unjudged. Restore signed both swaps' outputs: 2,048 for a coin of 1,024, with no disk lost.

**Cause.** A recovery adopts a tail before its generation has committed anything, and nothing remembered that.

- **bobbin-4.** The sequencer whose log goes on applied its tail with the generation's first entry, and saved and reported that as its last commit.
- **loom-2.** A source store noted the claims of tails among the origins of committed records.

## The first fix, in 0.6.0

- A sequencer keeps the state of its last real commit until the generation commits. It writes that one to its disk, shows it to recoveries, and goes
  back to it for another generation. A start applies the tail again. So the tail is judged like any other.
- A source saves which of its origins are tails (`Bequest::tails`). No history that has committed in a later generation owes it those, so the store refills by itself.

**Not chosen.** Keeping the tails' records out of the stores until the generation commits would close every case below. But the logs would then have to keep their
tails until each source had saved them, which needs a new step in the protocol.

**A wrong guess.** Going back to the last commit on every way out of a generation left a follower with a trimmed log, where it used to fetch a whole one.

**Cost.** A store's note grows by a mark for each tail. An answered claim is given up if only a silent source still has it while the bank goes on, within the loss that was accepted.

**What it left (loom-2).** Each needed the faults above and one more. The first had a test, and the others came from reading. A store does not know which of its records came from a tail, so only the option that was not chosen would close them.

- The store is still read whole, tails and all, if it also has committed records that the bank lacks, or if no other replica is complete.
- It can be a source again if a recovery comes before it has refilled and nothing has cleared since. A claim whose deadline has passed is then kept.
- A sequencer that entered a generation with sources has its tail in a former log. A recovery that pools for another reason reads that, until the sequencer has rejoined.
- A node that 0.5.0 left in such a generation does not know which claims were a tail.

## The fix of loom-2

That option was built after all, as [adoption](../adopting-tails.md). It needed no new step: the kept claims go into the new log with its first entry, and a former log ends at its last commit.
This closes the first three cases, and `Bequest::tails` is gone. The fourth is data that 0.5.0 wrote, in which nothing marks a tail.

**Tests.** `a_recovery_that_is_abandoned_commits_no_claim_of_a_tail`, `an_adopted_claim_stays_a_tail_and_is_in_no_former_log`, `an_abandoned_generation_makes_no_claim_pass_for_committed` and
`an_adopted_claim_is_dropped_if_a_rival_turns_up_and_its_log_then_does_not_lead`. The simulator checks that no store holds an uncommitted record.
