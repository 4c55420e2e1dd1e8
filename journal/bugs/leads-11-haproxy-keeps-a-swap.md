# leads-11: behind HAProxy, closing the connection did not withdraw a swap

**Found by** a tester who followed other testers' leads (a model).

**How it showed.** Six swaps whose clients had left during a stall were all carried out after it.

**Cause.** Without `option abortonclose`, HAProxy keeps its connection to the gateway until the answer comes.

**Fix.** The option is set. We first set it for the backends alone, and with HAProxy 2.6 half of the swaps were still spent. We guessed that `retry-on
empty-response` was sending them again, but without it three or four of six were spent too. The frontend needs the option as well: none of 18 was then spent.

**Cost.** A client that closes only its sending half loses its request, as it does at a gateway.

**Test.** `each_proxy_passes_on_that_a_client_has_gone`, in `crates/tallow/tests/operating/public.rs`.
