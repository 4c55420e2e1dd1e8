# api-11: nearly silent WebSockets from one address shut a gateway thread

**Found by** a tester of the public API (a model).

**How it showed.** One address kept 1,477 sockets in the middle of a pong. The thread charged 600 MiB with 36 resident, evicted nobody, and took no new
connection. None of 20 payments from another address was answered.

**Cause.** One byte of a frame was charged as 416 KiB ([api-2](api-2-split-messages.md)). And a full thread takes no newcomers, but evicted an "active"
client only past a higher limit, which it then never reached. Active meant only that a client had credit and had done anything in the last second.

**Fix.** Mending the charge alone would have raised the price and left the fault. Preflights once a second do the same, and so do HTTP/2 connections
that are charged for their peak of streams. That charge is true, since the table never shrinks.

- Only what ends by itself is protected now: a connection's first request, and a wait for the bank. Even that is not, if its tables hold far more than its
  requests need. Any other busy connection is *kept*, and a network that holds over a sixteenth of the memory loses those when the thread is full.
- A WebSocket is a subscriber in the middle of a frame too, so any number of addresses can hold only half of a full thread with them.
- Such a large network pays before the others do. A large swap has no credit, so it used to be cut before the flood of subscribers that filled the thread.

**What lost.** Evicting from the largest network whatever it does would cut payments in an outage whenever a balancer hides addresses, only to admit the
same crowd's next ones. Accepting while full, to learn who waits, needs a waiting room that the flood can fill too.

**What remains.** Requests that wait for the bank are never evicted below the limit. So in an outage one address can still fill a thread with them,
for the 55 s that each is held. So can over sixteen networks with busy connections, at about 20,000 requests a second.

**Cost.** When a thread is full, one address with over 1,300 busy connections can lose some between requests, where newcomers used to wait.

**Tests.** `one_address_that_fills_the_server_keeps_no_other_out`, in `crates/server/http/tests/serve/full_thread.rs`, and two in `eviction.rs`.
