# chaos-3: `saturate` blames the bank for an election that other work caused

**Found by** a run of CI at a load average of 180 on 32 cores: the term rose by one, 24 s into the phase. No answer was wrong.

**Cause.** The scenario confines a bank to two cores, overloads it, and demands that no election follows. Those cores were not its own: seven other
scenarios and several compilers could use them. A leader that gets no processor for 240 ms is a paused leader, and must be replaced. That this is what happened is
an inference: no payment cleared for 289 ms just before the election, and the scenario passed in every run on a quieter machine.

**Fix.** `tallow chaos run` plays it last, with no other scenario beside it. Its load, its length and its demand are unchanged. Its generator no longer disturbs the others either.
It can still fail beside work that is not the checker's.

**Cost.** CI takes about 40 s longer.

**`stray`,** which failed once for 0.3.0 at a load of 110, left no record, so its cause cannot be found. It passed 12 runs of 12 on that release and 12 of 12 on `e3cb804`, at loads of 43 to 266.
At a load of 350, `log-bits` and `stale-nodes` missed their demands for service, with no wrong answer: payments then took 0.4 s with no fault.
