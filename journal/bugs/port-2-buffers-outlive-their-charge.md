# port-2, port-8: what came with a request outlived its charge

**Found by** a tester of the public port (a model).

**How it showed.** One client made a gateway thread hold 2.3 GiB while it counted under 640 MiB, and so evicted nobody. In port-2 it
sent HTTP/2 requests with trailers, and gave their replies no window. In port-8 it ended chunks of 4 MiB badly, and never read.

**Cause.** Once a reply is ready, a request is charged only for that. But `h2` kept the decoded trailers as long as we kept the
`RecvStream`, and the HTTP/1.1 parser kept a broken body until its refusal had been written.

**Fix.** `read_body` owns the `RecvStream`, and `Parser::body` empties itself at any error, so no caller can keep either. A stream
that waits for its first turn holds its trailers too, so a connection is charged 128 KiB for each open stream that may have any.
The tester's peak for port-2 fell to 74 MiB.

**Cost.** A client that sends trailers is overcharged, which matters only in a full thread. The API uses none.

**Tests.** `gateway_memory::trailers_are_charged` and `a_body_that_cannot_be_read_is_freed_at_once`.
