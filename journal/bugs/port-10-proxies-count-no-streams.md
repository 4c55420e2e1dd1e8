# port-10: the proxies' limits for each address ignore HTTP/2's streams

**Open.** `deploy/nginx.conf` and `deploy/haproxy.cfg` limit the connections of each address, but one HTTP/2 connection can hold a hundred requests, each with a connection to a gateway.
So a few connections can use up a proxy's room, and other addresses get only errors.

**A fix** would limit each address's requests too.

**No test yet.**
