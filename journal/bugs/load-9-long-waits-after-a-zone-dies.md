# load-9: faults in a row at peak held payments for seconds

**Two causes are fixed, and it is still open:** one run of four missed the 500 ms, with 664. The waits of many seconds on 30 machines were [traced to the load generator](../clients-failover.md) on one host, and that is fixed. Neither benchmark was run again. **Found by** [faults at peak there](../many-machines.md#the-loss-of-a-zone-at-peak).

**How it showed.** `bench/lead.py --round-trip 2 --peak --tries 4 --faults kill-zone pause-zone kill-leader` had waits of 1.9, 7.3 and 11.6 s, and up to 1.25 million errors. One fault alone cost 86 to 211 ms.

**Cause.** What had not recovered was the gateway of the zone that had been paused. We printed each zone's waits and held payments by the second, and the other two had none.

1. It came back to 2.5 s of payments, which took over 3 s to clear with a fifth of the bank to spare. Every connection had a like part, so the queue was in order of arrival, and each new payment waited behind the rest.
   The next fault came 2.5 s later, and added to that.
2. Its excuse for an outage's backlog ended with the first pong, when it had read little. The rest passed for an overload, and was shed. Shedding shrinks the room to 0.3 s, and clients back off for up to 3.2 s each time.
   We take that for the waits of many seconds. Our one run of the old code shed in one pause of four, and did not collapse.

**Fix.** A gateway that has not run for a second counts as stalled for one more. And once an outage's backlog is seen to be clearing, it is [set aside](../holding-not-refusing.md), and gets what new payments leave.
An earlier attempt, whose code [was lost](../second-test-of-0.6.md), also gave overdue payments a line of their own, and had 253 to 504 ms.

These are all the runs, on a quiet AMD EPYC VM of 32 cores, built with `--profile fast`. The benchmark is unchanged. The two changes were not timed apart.
With builds and the runs of shelf-2, port-9 and sync-2, they took about 19 core-hours.

| Code | Payments a second | Longest waits at `kill-leader`, ms | Longest at the other faults | Median before any fault | Errors in any zone |
|---|--:|---|--:|--:|---|
| `2aecc56e` | 10,847 | **860, 881, 836, 651** | 262 | 35 | 2,000 to 4,000 |
| Fixed | 11,582 | 166, 264, 241, 219 | 336 | 32 | None |
| | 10,746 | 93, 151, 197, 93 | 243 | 27 | None |
| | 11,777 | 153, 126, 134, 180 | 311 | 30 | None |
| The same, on a later commit and a new VM | 11,611 | 301, 307, 222, 253 | **664** | 56 | None in the zones that count |
| With a third change, which is undone | 12,137 | **815**, 328, 274, 199 | **537** | 60 | None |
| | 11,030 | 250, 309, 270, 236 | 247 | 34 | None |
| | 12,418 | 328, 322, 383, 251 | 299 | 50 | None |

**What is open.** The 664 came at a `pause-zone`, in the other zones, and that run was not printed by the second. Both runs that missed had twice the usual median before any fault, so they were probably nearer the ceiling.
In the one with 815 the backlog seems to have been set aside late or never. One that is not clearing within 10 s still holds new payments.

**The third change.** Pongs that waited through a pause make a gateway look far, so signers give it more room, and in a test each then held 136 ms of its backlog. We had it report its shortest round trip for a second.
The other zones then waited under 300 ms when the zone came back, against up to 336. But the backlog cleared later, its own waits passed 3.5 s in ten pauses of twelve, and the next fault cost more.

**Weighed, and not built.** To set aside whatever has waited 500 ms would turn a failover of 600 ms into a wait of over 2 s, and starve clients that pay again as soon as they are answered.

**Cost.** Overdue payments wait longer. In the paused zone, whose own waits the benchmark leaves out, the longest was 2.4 to 2.6 s before. It is now 2.4 to 2.9 s, and was over 3.5 s in one pause of twelve. Payments that come before the backlog
is seen to clear join it. If the load then rises, it can be passed over for 10 s, and has equal turns after that.

**Tests.** `what_was_sent_to_a_paused_gateway_is_not_taken_for_an_overload`, `a_failover_soon_after_a_pause_costs_new_payments_no_more_than_itself` and `new_payments_go_ahead_of_those_that_signers_gave_back_in_an_outage`
failed before. `a_flood_starves_neither_overdue_payments_nor_a_light_client` and `overdue_payments_whose_clients_have_left_reach_no_signer` guard the new line.

## On 30 machines

After two of four kills of a zone, and all four losses of power, the slowest payment waited 2 to 25 s. No answer was wrong. Gateways gave 17,262 503s, but we suspect the load generator, after it has lost a third of its connections:

- The bank had a leader within 0.2 s, and the median was mostly 30 to 50 ms meanwhile.
- The longest wait was 24.5 s, and the longest before a first attempt was sent was 22.4.
- A generator's thread was 100% busy. In one second a generator had 136 payments waiting and another had 3,390, though both used the same gateways.

On the rig, five zone faults in a row at 80% of the ceiling then gave longest waits of 3.3 to 6.7 s with that generator. With the mended one, on a busy host, six of seven runs gave 272 to 631 ms. The other gave 1.9 s, while the host stole enough time to overload the bank.

On a quiet host they [kept within 500 ms](../targets-on-a-quiet-machine.md). At the peak on 28 machines, [one frozen zone of two](../where-the-time-goes.md) held a payment for 598 ms.

**No sure test:** `bench/lead.py --round-trip 2 --peak --tries 4 --faults kill-zone pause-zone kill-leader` showed it in one run of four, on a quiet machine of 32 cores.
