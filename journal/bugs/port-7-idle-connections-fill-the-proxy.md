# port-7: one address's idle connections took all of a proxy's places

**Found by** a tester of the public port (a model).

**How it showed.** Behind either file of `deploy/`, 22,000 connections with one byte each kept every new client out, while the
gateways were idle.

**Cause.** Neither file limited an address, and a gateway cannot evict what it never sees.

**Fix.** HAProxy now refuses a network its 2,001st connection. Beside the same flood the longest payment took 68 ms.

**Still open for nginx.** Its `limit_conn` counts a connection only once a request's head has come. A limit before that needs a
`stream` block or a firewall, which a file in the `http` block cannot supply. Neither was tried.

**Cost.** More than 2,000 wallets behind one address need a higher limit. HAProxy keeps an address in memory for a second after its
last connection.

**Test.** `public::one_address_cannot_take_all_of_haproxys_places`. The marked test `one_address_cannot_take_all_of_nginxs_places` shows what is open.
