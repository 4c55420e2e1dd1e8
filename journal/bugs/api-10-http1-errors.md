# api-10: over HTTP/1.1 a long body got a reset, and a bad head an error with no code

**Found by** a tester of the public API (a model).

**How it showed.** A client that wrote a body past the limit was reset before it could read its 10000, and so would send it again for ever. 101 short headers
got a bare 431, and `Content-Length: x` a bare 400.

**Cause.** The socket was closed with bytes unread, which resets it. hyper's limit of 100 headers was left in place, and hyper writes its own errors.

**Fix.** After a response to a request that was not read to its end, the gateway closes its own half and drops what comes, for at most the 30 s that a body
may take. It takes 512 headers, which is more than HTTP/2's limit holds. hyper has no setting for its own errors, so what it writes while no response is owed is
withheld, and a 10000 with the cause is written in its place. Recognising its error by the text would have broken silently with a new version.

**What remains.** If a client has stopped reading an earlier response, hyper's bare error can go out with the end of that. Over HTTP/2, h2 answers headers past
the limit with a 431 that we cannot change, which the API's description now lists.

**Cost.** hyper takes its room for headers from the heap once their limit is set, which is two allocations for each request.

**Tests.** `crates/server/http/tests/serve/bad_requests.rs`.
