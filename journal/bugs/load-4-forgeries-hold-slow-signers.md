# load-4: one client's forgeries hold honest payments on slow signers

**Found by** the project's own benchmarks.

**How it shows.** Under `bench/one_client.py`, on two cores with `--arithmetic library`, honest payments had a p99 of 1.9 to 2.4 s on one machine, and
about 0.1 s on another.

**Cause.** It is not known. Suspects' work runs on threads of low priority, and [that helped on only one of the two
machines](../starved-parts.md#floods-on-slow-signers).

**It is open.**

**No sure test.** It depends on the kernel's scheduler and on the machine, which the simulator does not model.
