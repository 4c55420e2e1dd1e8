# reports-5: a store behind a narrow line never catches up

**Found by** a tester who checked earlier reports (a model).

**How it shows.** With its own zone's sequencer down and 10 Mbit/s to the others, a store received 75 MB in a minute and applied no entry. At 50
Mbit/s it was ready in 2 s.

**Cause.** A source that sends no whole span within the store's patience is abandoned, and what it had queued is thrown away as it arrives. The
patience doubles only up to 2.4 s.

**Fix.** A store leaves a silent source only if some sequencer answers its probes. If none does, the line may be full of what it asked for, and a new attempt
would only queue behind that. So at most one window from each sequencer is wasted. And a span now weighs at most 64 KiB, where it was 512 KiB of log, so that each
arrives within the longest patience on any line above about 250 kbit/s.

**Considered.** A patience that doubles without limit would keep a store at a dead source long after an outage. Taking the spans of old attempts still leaves the answer to the new one
behind all their copies. A small first window would slow every failover.

**Cost.** A backlog goes in more messages. Failover is unchanged, since a sequencer counts as answering until a probe has waited 75 ms.

**Tests.** `a_store_catches_up_from_another_zone_over_a_narrow_line`, on the store's rig and on real processes with 100 kB a second for each connection, and
`a_backlog_comes_in_spans_that_a_narrow_line_carries_in_time`.
The first passed without the fix at first, in 14 s against a bound of 15. Its line is now half as wide, and the old code does not get there in 30 s.
