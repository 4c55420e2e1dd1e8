# fork-9: a zone that is cut off after a recovery refuses for good the retry of a committed spend

**Found by** a tester of forks and recoveries (a model).

**How it showed.** The recovery undid `rotate seed`. A swap into the revived keyset cleared in one zone, and its retry got 12002 in the zone that was cut off.

**Cause.** Refusals for an inactive or expired keyset, and for an output that is taken, needed no leader. Within one history their grounds never change.
Deposits and "archived" had been made to wait for the leader for this very reason, one at a time.

**Fix.** Every refusal that bars a spend is now `Stop::Unsure`, like those for a bad signature: the task passes a barrier and starts again before it stands.
Only "already spent" and retries are still answered without a leader, as the promises say.

**Cost.** 11003, 12002 and 12003 take a barrier and a second read. Without a leader they are a 503.

**Test.** `a_zone_that_is_cut_off_refuses_nothing_for_the_state_of_a_keyset`, which failed before.
