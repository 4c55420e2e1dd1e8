# ack-1: an acknowledgement that was refused could take unread payouts later

**Found by** a tester of plain faults (a model), by reading, as the kind of [steady-2](steady-2-a-refused-swap-waits-in-a-gateways-socket.md).

**How it showed.** A core system with a bad record acknowledged a number past the feed's end, and was refused. A copy waited in a paused gateway until the feed had grown, and then took payouts that nobody had read.

**Cause.** An acknowledgement made payouts vanish, and the early one and the proper one are the same bytes.

**Fix.** Nothing vanishes: [payouts are filed in the stores](../payouts-on-file.md) for ever, and a reader may resume after any number. The late copy still counts, but only moves a figure from "to be paid out" to "paid out".
`CoreSystem` still sends no number past the feed's signed end.

**Weighed earlier.** A 503 in place of the refusal; taking only numbers that were served; remembering refused numbers; an expiry or the last quote under the signature. Each cost callers that did nothing wrong, or needed a list in the ledger.

**Cost.** Two more records for each melt. A reader whose saved number is too low is no longer stopped by a refusal, so it must match by quote.

**Tests.** `a_late_copy_of_a_refused_acknowledgement_takes_no_payout`, `acknowledged_payouts_stay_in_the_feed_with_their_times` and `an_acknowledgement_past_the_feeds_end_is_not_sent_for_a_gateway_to_hold`.
