# route-1: the wallet went round its proxy in silence

**Found by** a tester who tried other projects' bugs on Tallow (a model). Every release up to 0.4.0 has it.

**How it showed.** With `ALL_PROXY`, `HTTP_PROXY` and `HTTPS_PROXY` set, `receive` connected directly and gave 0. The manual advised a network that hides addresses.

**Cause.** The client turned proxies off.

**Fix.** Each gateway takes the proxy that curl would: `https_proxy` or `http_proxy` by its scheme, else `all_proxy`, unless `no_proxy` has its host. HTTP and SOCKS both work. That covers the wallet, `issue` and `treasury`.

- `ureq`'s own reading was the first plan. Its source shows that it skips a value that it cannot parse, which is this bug again, and that it sends plain HTTP through `HTTPS_PROXY`. Here a bad value is an error, and nothing is sent.
- Loopback is not exempt, as it is in Go. A port on loopback is often a tunnel, and an exemption is one more silent way round.
- An operator's links to the bank's own nodes stay direct. So does `load`, which has its own sockets, and it says so.

**Cost.** A core system that has a proxy in its environment, and relied on its being ignored, must put the bank in `no_proxy`.

**Tests.** `a_command_takes_the_proxy_in_its_environment_or_sends_nothing`, `a_url_takes_the_proxy_of_its_scheme_unless_it_is_exempt`.
