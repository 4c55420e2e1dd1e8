# kiosk-2, kiosk-4, kiosk-5, kiosk-17, kiosk-23, trail-13: a restored server took its old rows for the truth

Found by a tester of the merchant's server and one of open leads (models).

**How it showed.** After serving a backup, the server gave 404 to a token that had paid (kiosk-2), even while the lost server's swap
was still on its way (trail-13). It called a rejected withdrawal `sent` (kiosk-4), a collected refund `not_refundable` (kiosk-5), and
a withdrawal that was made "not started" (kiosk-17). With the bank away, it showed a paid order as open and a dead refund as
`ready` (kiosk-23).

**Cause.** A missing or old row was an answer.

**Fix.** A refusal that rests on the server's rows carries the name that the order would have used, and `ShopHandle::order` lets it
stand only if the bank calls that name unused. Otherwise it is 503, `order_lost`. So is a withdrawal that a scan has rebuilt without
its quote. A payer's link is `pending` until the check of all open orders at the start has ended, and a repeated `PUT` of a refund
asks the bank.

The first version asked for the name before refusing a token too. trail-13 shows that an unused name proves nothing while a swap
may be in flight, and an unknown shop has no seed to derive a name from. So a token for an unknown order, shop or teller always gets
`order_lost`. We did not confine that to folders that are known to be copies, since no stamp shows a snapshot of a whole disk.

**Cost.** A round trip for each 404 and each repeated refund. A token for a mistyped order gets 503 and not 404, with a text that says
to `PUT` the order. With the bank away, `GET` of a refund still shows its last known state.

**Tests.** `crates/tallow/tests/merchant/restored.rs` has one for each id.
