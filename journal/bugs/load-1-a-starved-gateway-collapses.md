# load-1: a starved gateway collapses

**Found by** the project's own benchmarks.

**How it shows.** Under `bench/starve.py --part gateway`, with 1,500 HTTP/2 connections, gateways cleared 7 to 38% of their best, shed nothing, and
had not recovered when the run ended.

**Cause.** Requests wait unread in sockets until they time out, so the queues that decide what to shed are empty. [The entry on starved
parts](../starved-parts.md#what-remains) has what was tried.

**It is open.**

**No sure test.** The simulator has no sockets, and a timed test on real processes would measure the machine. The benchmark shows it.
