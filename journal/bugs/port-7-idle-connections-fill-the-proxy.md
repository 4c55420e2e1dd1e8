# port-7: one address's idle connections took all of a proxy's places

**Found by** a tester of the public port (a model).

**How it showed.** Behind either file of `deploy/`, 22,000 connections with one byte each kept every new client out, while the
gateways were idle.

**Cause.** Neither file limited an address, and a gateway cannot evict what it never sees.

**Fix.** HAProxy now refuses a network its 2,001st connection. Beside the same flood the longest payment took 68 ms.

nginx's `limit_conn` counts a connection only once a request's head has come, except in a `stream` block. So such a block now takes each connection, and passes it
to the `http` block with the client's address. The file is a whole `nginx.conf`, since one in `conf.d/` cannot hold that block, or raise `worker_connections`.
The tester's script wraps the file in an `http` block, so we ran a copy that does not. Beside the flood no payment failed, and on a very busy machine the longest took 1.2 s. A mock gateway got each client's own address.

**Not taken.** A Unix socket between the two needs no ports, but one that a killed nginx leaves behind stops the next from starting.

**Cost.** More than 2,000 wallets behind one address need a higher limit. HAProxy keeps an address in memory for a second after its
last connection. nginx needs its `stream` module and port 8443 on loopback, and copies each byte once more, which was not timed. It holds about 84,000 clients at most.

**Tests.** `public::one_address_cannot_take_all_of_haproxys_places` and `one_address_cannot_take_all_of_nginxs_places`.
