# ack-1: an acknowledgement that was refused could count later

**Found by** a tester of plain faults (a model), by reading, as the kind of [steady-2](steady-2-a-refused-swap-waits-in-a-gateways-socket.md). An earlier reading had dismissed it, taking a copy to live for a minute at most.

**How it would show.** A core system with a bad record acknowledges a number past the feed's end, and is refused. A copy waits in a paused gateway until the feed has grown, and then takes payouts that nobody has read.

**Cause.** An acknowledgement has no expiry, and the released API has no place for one under its signature.

**Fix.** `CoreSystem` and the command read the feed's signed end first, and send nothing that is past it. So there is no copy.

**Cost.** One more call for each acknowledgement.

**Limits.** A core system that speaks HTTP must make that check itself, as the manual says; the promises already leave this refusal out. A restore between the two calls is [treasury-18](treasury-18-an-acknowledgement-outlives-its-history.md).

**Why the bank does not end it.** The early acknowledgement and the proper one that comes later are the same bytes. The bank must take the second, and these ways to tell them apart were weighed:

| The bank could | But |
|---|---|
| Give a 503, so that no refusal becomes untrue | 0.3.0's manual says to stop on the 400, and to repeat on a 503. A core system with a bad record would repeat until the feed had grown, and surely take unread payouts. Today that needs a held copy. |
| Take only numbers that it has served in a page | Each read would need a log entry, or a new leader would not know, and 0.3.0's callers do not read again before they repeat. A page that was served may also never have arrived. |
| Record the refused number, and refuse it for ever | A core system that has mended its records is told to stop when it rightly reaches that number. |
| Ask for an expiry under the signature | 0.3.0's callers send none. A copy would still count until it expired. |
| Ask for the quote of the last payout under the signature | That does end it, since nobody knows the quote before reading it. But every core system that speaks HTTP would be refused until it was rewritten, and then melts would stall. One that is rewritten can as well compare the number with `last`. |
| Record the refused number, and go on serving the payouts that it later takes | A reader whose record is too low would be handed payouts that it has paid, where today it is stopped. It also needs a new kind of log entry, and a list in the ledger. |

So a fix exists only at a price to callers that do nothing wrong, or have mended their fault. The bug needs a core system that acknowledges what it has not read, and a held copy as well, and its next read is refused, so it is not silent.
None of these was built.

**Tests.** `an_acknowledgement_past_the_feeds_end_is_not_sent_for_a_gateway_to_hold`. Expected to fail: `a_late_copy_of_a_refused_acknowledgement_takes_no_payout`.
