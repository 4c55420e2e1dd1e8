# purse-2: HAProxy gave 502 for most requests that a gateway dropped

**Found by** a tester of the wallet (a model). Release 0.3.0 has it too.

**How it showed.** A gateway was killed while it held Nutshell's swap. HAProxy tried no other, and Nutshell, which never retries, had no coins until a restore.

**Cause.** HAProxy repeats a request only if all of it was in its buffer when it first went to a server. It sent one as soon as it had the head, and the buffer was 16 KB.

**Fix.** `option http-buffer-request`, and a buffer of 64 KiB.

**Cost.** A request in HAProxy takes up to four times the memory. One of over 60 KB still gets a 502, which is no answer: a buffer of 4 MiB for every request would let a small crowd fill the proxy.

**Test.** `haproxy_passes_on_a_request_that_a_gateway_drops_though_its_body_came_late`, which failed first.
