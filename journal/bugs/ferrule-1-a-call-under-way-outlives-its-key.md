# ferrule-1: a call that began with a shop's old key spends after `configure --new-key`

**Found by** a tester of the merchant's server (a model), at 1747c5c8.

**How it showed.** Replace a shop's key, and serve a disk snapshot from before that. A withdrawal with the old key gets 503, `restored`. Send the head of another,
run `configure --new-key` as the error says, and then send the body. The withdrawal was `sent`. A server that is no copy did the same.

**Cause.** A key is checked when a request's head arrives. Its body may take 30 s more, and its order is given again for 8 s while the bank is away.
The later check of [kiosk-18](kiosk-18-restore-brings-back-shops-replaced-key.md) asked about the shop's present key, and not the caller's.

**Fix.** That check, which is in the same turn as the order of a refund or a withdrawal, takes the caller's key. It gives 401 if the shop has another by then.

**Cost.** A read of the shop's settings was there already. Calls that cannot spend still go by the key that the shop had when they began.

**Test.** `a_call_that_began_with_a_replaced_key_spends_nothing`.
