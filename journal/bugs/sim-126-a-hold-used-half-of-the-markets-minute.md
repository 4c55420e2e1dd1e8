# sim-126: a hold after a loss used half of the market's minute

**Found by** CI, in `tallow-sim 126 --market` at 40842dff. The fault was the simulator's, and the bank is unchanged.

**How it showed.** Stuck at 90 s, with a user still walking a keyset. That looked like [scan-3](scan-3-scans-at-a-slow-bank-outlast-the-market.md),
and we first suspected recent changes to restores. But this bank is not slow, and that user's search had begun only at 87.9 s.

| At | What happens |
|---|---|
| 3 s to 28 s | The bank is down, and every sequencer's machine reboots. |
| 28 s | `recover` accepts an unknown loss. Log time resumes 27 s behind the clocks, and keysets last 20 s. |
| 30 s | The last faults end, and the market's minute begins. |
| 28 s to 57 s | Every swap gets a 503, `early`. Log time waits for as long as the outage, and then catches up. |
| 57 s to 87 s | The users trade. |
| 90 s | The minute is up. Left to run, the seed passes at 99 s. |

**Cause.** The lost history may have retired the active keyset and refused those swaps for good, so the bank [must hold them](../../docs/recovery.md#after-recover).
Log time [may take about a minute](../../docs/time.md#when-the-time-is-in-doubt) to catch up. The run left the recovery out of the market's minute, but not this hold.
So it could fail a bank that did just what its manual says.

**Fix.** The hold is a demand of its own, as the run's other waits are. It must end within the same minute as before, and the market's minute begins when it has.
That applies only in the market, and only if, as the faults end, the log may lack a lost history's time and the clocks have passed the start of the next keyset.
Such a run gets as much longer as its hold lasts. Every other run keeps its limit.

No seed moves: the trace of 126 is the same up to 90 s. We did not have the operator run `confirm-time`, which would move seeds and leave the unaided catch-up less tested.

**Tests.** `a_scenarios_minute_begins_when_its_hold_ends` fails without the fix, as seed 126 does. `neither_a_hold_nor_the_work_after_it_may_take_over_a_minute` guards both limits.
