# api-5: closing an HTTP/1.1 connection did not withdraw a swap if any byte followed it

**Found by** a tester of the public API (a model).

**How it showed.** 30 of 30 swaps that were followed by a spare CRLF or another request were claimed a second after their clients had gone.

**Cause.** The gateway learned of a close only by reading the end of the stream, and did not read while it had unread bytes. hyper has the same rule, for
the requests that it keeps, such as those with `Connection: close`. The report had only the first.

**Fix.** While a request waits for the bank, the connection reads ahead, beside hyper if need be, and keeps what it reads. What is kept is a ring of bytes.
A list of pieces would have let a client spend a piece on each byte, and joining them would have copied all for each request.

It stops at 128 KiB. Some limit is needed, since TCP delivers a close only after everything before it, and the manual now states this one.

**Cost.** A client that pipelines can have 128 KiB more held for it, and is charged for that.

**Test.** `a_request_is_withdrawn_when_its_client_goes_whatever_followed_it`, in `crates/server/http/tests/serve/bad_requests.rs`.
