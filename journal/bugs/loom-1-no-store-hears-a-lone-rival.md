# loom-1: no store hears a rival sequencer that returns alone

**Found by** a tester of the core (a model), on the way to [bobbin-4](bobbin-4-an-abandoned-recovery-commits-a-tail.md).

**How it showed.** A sequencer of a rival generation returned without its zone's store, and stopped the bank. `recover` gave up with "no progress while
a-store takes the records of c-sequencer (0 bytes)".

**Cause.** The recovery that it missed had shut out its incarnation, so the source dropped all that it sent. It ignores whatever rivals say, and so never
learned that it must take a new one. `recover` waited for that, but the sequencer read only the generation of its fence.

**Fix.** A sequencer also takes its own incarnation from the fence. That costs nothing.

**Test.** `a_rival_takes_an_incarnation_that_the_stores_of_a_recovery_will_hear`. The tester's script passes too, but since bobbin-4's fix it has no log to read.
