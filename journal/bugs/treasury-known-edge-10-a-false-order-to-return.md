# treasury-known-edge-10: a false "return the payment"

**Found by** a tester of the treasury (a model).

**How it showed.** A proxy turned a 200 into 20006. The command gave status 3, and the customer minted as well.

**Cause.** Refusals were not signed, and the command believed whoever answered.

**Fix.** The bank signs the two answers on which a core system gives money back: 20006 to a report, over its request and payment, and 200 to a
cancellation, over its request and expiry. The second was the same mistake, found by reading the manual for "return". `CoreSystem` takes either for no
answer unless the signature holds, so the command gives status 4. The field is new, and a core system that ignores it works as before.

Searching the signed feed instead would have needed no change at the bank. But it costs the feed's whole length for each second payment, which any customer
can make, and the deposits of 0.1.0 are not in it.

**Cost.** One signature for each such answer. A new command that meets an old bank gives 4 for them, so upgrade the nodes first. A false 200 to a report,
90001 or 20002 is still possible. Each makes the core system keep money, and the signed feed exposes the first two.

**Test.** `a_gateway_cannot_have_a_payment_returned`, which got status 3 before. It also replays a real refusal of another payment.
