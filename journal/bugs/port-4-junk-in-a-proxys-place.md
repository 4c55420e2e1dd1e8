# port-4: behind a trusted proxy, a stranger's junk stood in the front line

**Found by** a tester of the public port (a model).

**How it showed.** Through HAProxy, batches of junk on 1,500 connections from one address held other wallets' payments for up to 8 s.

**Cause.** Over HTTP/1.1 a request runs in its connection's task. A proxy's always stood in front and was charged nothing, and
between requests it was ranked by the client of the last one.

**Fix.** From a head to the end of its response, the connection is the named client's: it stands in that client's line, and its
steps are charged to that client. Between requests it is the proxy's. Beside the same flood the longest payment took 138 ms.

**Cost.** One more step for each request of a client without credit. Clients behind a proxy use up credit as others do. In a full
thread, a proxy's idle connections count as one network's.

**Test.** `a_client_behind_an_http1_proxy_is_charged_for_its_requests`. It shows the charge; only the tester's flood shows the order.
