# treasury-12: a coin is honoured twice when the treasury's mark brings the news of a recovery

**Found by** a tester of the treasury (a model).

**How it showed.** A zone slept through a recovery. On waking it read a coin as absent at a position of the lost history, and then got the core system's
ordinary mark. Its claim went to the new leader, which took the position for one of its own and committed. 128 was paid out for a coin of 64.

**Cause.** Two callers moved the signer to a new generation, and only one was followed by the check that drops its tasks. The mark was added later than
the check, and the simulator never shows a mark.

**Fix.** The check no longer sits beside a caller. `Signer::advance` is the only place where a task goes on, and it runs in each turn before anything is
sent. It compares the generation before the first step and after every step, and gives up all tasks on a change. A third way to learn of a generation
would need no code of its own.

We first meant to store the generation in each task and test it wherever a task is looked up. That is five places, which is the mistake again. We also
thought of letting a mark not move the generation at all, but the mark may be the only news that a zone which is cut off gets.

While there: the leader's page of payouts carried a bare position, and a signer would sign one from any generation or from a superseded process. It now
carries a stamp, as verdicts and barriers do.

**Cost.** A comparison for each step of a task. The mark call that brings the news gets a 503 like the other tasks, and is sent again.

**Tests.** `a_claim_dies_with_its_generation_when_the_treasury_brings_the_news` and `a_page_of_payouts_from_another_generation_is_not_signed`, on a new rig
that drives a whole signer against a model bank. The race needs no luck there. Both failed before.

**In the simulator.** The mutant `TasksDieWithGeneration` is the old logic. The judge now fails a claim none of whose keys its signer has read in that generation, without waiting for a coin to
be honoured twice. (It first compared positions, and failed nearly every seed: a claim may name one below any read.) Even so, 400 seeds of `lone-zone` missed the mutant. A signer that has been cut off for a second
gives up whatever waits for a leader, so only a task that is still being checked when the mark comes can survive. `sleeping-zone` slows that signer and heals the cut just after the mark, and its 35th seed fails.
