# api-6: a request with both a length and an encoding left its connection open

**Found by** a tester of the public API (a model).

**How it showed.** A swap that was hidden behind a chunked body, within the `Content-Length`, was run. RFC 9112 has the server close the connection instead.

**Cause.** hyper decides to close. But the gateway drops hyper's state for a plain request, and judged plainness by `Connection` and `Expect` alone.

**Fix.** A request with any `Transfer-Encoding` stays in hyper. hyper may remove the length from the headers, so asking for both would not be safe. Its other
grounds for closing are the version and `Connection`, which were already covered.

**Cost.** A chunked request keeps hyper's buffers while it waits.

**Test.** `nothing_that_a_request_with_two_lengths_hides_is_run`, in `crates/server/http/tests/serve/bad_requests.rs`.
