# clients-8: a restore ends on an old list of keysets

**Found by** a tester of the clients (a model).

**How it showed.** Behind a balancer, every list came from a gateway that was cut off. `restore` said "cleared: 0 sat" with status 0.

**Cause.** Nothing in an old list said so. The wallet trusted a list from the URL that had answered its scan, as if a URL were one gateway.

**Fix.** A gateway adds `"current": false` to a list that no signer has confirmed, and a scan does not end on such a list. Refusing the list outright
would stop invoices at a gateway that is cut off, and refreshes at a slow bank.

**Cost.** A scan waits for one list that a signer confirms within 250 ms. `Answer` has a new variant.

**Test.** `a_scan_does_not_end_on_a_list_that_may_be_old`, `a_gateway_that_is_cut_off_says_that_its_list_is_old`.
