# load-9: after a zone dies at peak, some payments wait for many seconds

**Open. Found by** [faults at peak on 30 machines](../many-machines.md#the-loss-of-a-zone-at-peak).

**How it shows.** After two of four kills of a zone, and all four losses of power, the slowest payment waited 2 to 25 s. It happened whether or not that zone had the leader. No answer was wrong.

**Cause.** Not found. We suspect the load generator, after it has lost a third of its connections:

- The bank had a leader within 0.2 s, and the median was mostly 30 to 50 ms meanwhile.
- The longest wait was 24.5 s, and the longest before a first attempt was sent was 22.4.
- A generator's thread was 100% busy. In one second a generator had 136 payments waiting and another had 3,390, though both used the same gateways.

But gateways also gave 17,262 503s, and 129,648 streams ended with "stream no longer needed". A profile of the generator through a kill is the next step.

**Test.** None is sure. It needs `bench/across.py host --generators-only`, and faults from outside.

**On one machine,** `bench/lead.py --round-trip 2 --peak --tries 4 --faults kill-zone pause-zone kill-leader` shows waits of 2 to 12 s. An attempt whose code [was lost](../second-test-of-0.6.md)
gave overdue payments a line of their own at the gateway. Its six runs had worst waits of 253 to 504 ms. That is the fix to try again.
