# shop-4: HEAD over HTTP/2 gets a body

**Found by** a tester of the wallet (a model).

**How it showed.** `curl -I` over HTTP/2 failed with PROTOCOL_ERROR, and showed no status.

**Cause.** hyper leaves out the body of a response to HEAD only over HTTP/1.1.

**Fix.** The server leaves it out over HTTP/2. That costs nothing.

**Test.** `a_response_to_head_has_no_body`, in `crates/server/http/tests/serve/main.rs`.
