# clients-9: a scan falls into step with a balancer

**Found by** a tester of the clients (a model).

**How it showed.** Behind round robin over three gateways, of which one was cut off, no restore was ever answered.

**Cause.** Its 503 took a whole turn, and each turn had exactly three requests.

**Fix.** A coin toss decides whether a turn ends by asking for the keysets again, so no period lasts. That alone was not enough: half of the restores
still failed, each failure halved the batch, and the script's scan had not ended after 120 s. So a first failure is also repeated at once, within its
turn.

**Cost.** None.

**Test.** `a_scan_ends_behind_a_balancer_that_gives_every_third_request_to_a_gateway_that_is_cut_off`.
