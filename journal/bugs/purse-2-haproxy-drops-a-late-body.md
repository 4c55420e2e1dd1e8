# purse-2: HAProxy gave 502 for most requests that a gateway dropped

**Found by** a tester of the wallet (a model). Release 0.3.0 has it too.

**How it showed.** A gateway was killed while it held Nutshell's swap. HAProxy tried no other, and Nutshell, which never retries, had no coins until a restore.

**Cause.** HAProxy repeats a request only if all of it was in its buffer when it first went to a server. It sent one as soon as it had the head, and the buffer was 16 KB.

**Fix.** `option http-buffer-request`, and a buffer of 64 KiB.

**Cost.** A request in HAProxy takes up to four times the memory.

**What is left is a limit of HAProxy,** and the manual states it. A request of over 60 KB still gets a 502, which is no answer. We tried a buffer for the largest body, hoping that only the bytes in use would cost. It passes the request on, but every
request pays for the whole buffer, so one client could fill the proxy. This is one run of HAProxy 2.6.12 before a mock server, on a busy machine:

| `tune.bufsize` | A dropped request of 1 MB | Processor time for one of 500 bytes | Memory for 300 of those that are held |
|--:|---|--:|--:|
| 65,536 | 502 | 0.03 ms | 20 MiB |
| 4,300,000 | 200 | 7 ms | 1,223 MiB |

That version has one buffer size for a process. A second HAProxy, only for large requests, was not tried: it would be one more process to run and to fail.
We also weighed shipping only nginx, which passes such a request on. But nginx cannot ask `/ready`, and a zone that is cut off is the more common loss.

**Test.** `haproxy_passes_on_a_request_that_a_gateway_drops_though_its_body_came_late`, which failed first.
