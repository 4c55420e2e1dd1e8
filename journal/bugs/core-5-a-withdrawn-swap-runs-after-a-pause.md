# core-5: a swap that was withdrawn is run when a paused signer resumes

**Found by** a tester of the core (a model).

**How it showed.** A client hung up and saw `UNSPENT` for ten seconds. Then a paused signer woke, and the coin was spent.

**Cause.** The request lay in the signer's socket. The gateway had closed that silent connection, so its cancellation went nowhere. The signer read the
request and the end of the connection, and ignored the second for five seconds.

**Fix.** A signer drops the tasks of a connection that has ended. It could never have answered them.

**Cost.** None. If the network holds back the end of the connection but not the request, the swap can still commit. A client that hangs up can never
know that it has not, as the protocol says.

**Test.** `a_swap_that_is_read_from_a_closed_connection_is_not_claimed`, which fails without the fix.
