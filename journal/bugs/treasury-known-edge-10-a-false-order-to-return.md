# treasury-known-edge-10: a false "return the payment"

**Found by** a tester of the treasury (a model).

**How it showed.** A proxy turned a 200 into 20006. The command gave status 3, and the customer minted as well.

**Cause.** Refusals are not signed, and the command does not check the feed.

**It is open.** No fix has been tried. The bank could sign this refusal. Searching the feed instead costs its whole length, and misses the deposits of 0.1.0.

**Test.** `a_gateway_cannot_have_a_payment_returned`, which is expected to fail.
