# port-10: the proxies' limits for each address ignored HTTP/2's streams

**Fixed.** `deploy/nginx.conf` and `deploy/haproxy.cfg` limited the connections of each address, but one HTTP/2 connection can hold a hundred requests, each with a connection to a gateway.
So a few connections could use up a proxy's room, and other addresses got only errors.

**Fix.** Both files now also allow each address 2,000 requests in progress, and answer the excess with a 503. With nginx, one address can then take 8,000 of a worker's 65,536 places.
HAProxy counts a request once its body has arrived or has filled a buffer, which is when it would take a connection to a gateway.

**Test.** `each_proxy_limits_an_addresss_requests_and_not_only_its_connections`, with nginx 1.22.1 and HAProxy 2.6.12. It failed with the old nginx file, which it tries first.
