# ack-1: an acknowledgement that was refused could count later

**Found by** a tester of plain faults (a model), by reading, as the kind of [steady-2](steady-2-a-refused-swap-waits-in-a-gateways-socket.md). An earlier reading had dismissed it, taking a copy to live for a minute at most.

**How it would show.** A core system with a bad record acknowledges a number past the feed's end, and is refused. A copy waits in a paused gateway until the feed has grown, and then takes payouts that nobody has read.

**Cause.** An acknowledgement has no expiry, and the released API has no place for one under its signature.

**Fix.** `CoreSystem` and the command read the feed's signed end first, and send nothing that is past it. So there is no copy.

**Cost.** One more call for each acknowledgement.

**Limits.** A core system that speaks HTTP must make that check itself, as the manual says; the promises already leave this refusal out. A restore between the two calls is [treasury-18](treasury-18-an-acknowledgement-outlives-its-history.md).

**Test.** `an_acknowledgement_past_the_feeds_end_is_not_sent_for_a_gateway_to_hold`.
