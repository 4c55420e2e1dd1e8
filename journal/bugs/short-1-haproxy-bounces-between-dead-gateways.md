# short-1: HAProxy sent a request to and fro between two dead gateways

- **Found by** a tester of the clients (a model), and traced by another.
- **How it showed.** With two of three gateways killed at once, 3 to 11 of about 2,400 requests got HAProxy's own 503 or a closed connection. No answer was wrong, but Nutshell drops its outputs on a 503.
- **Cause.** `deploy/haproxy.cfg` left `retries` at 3, and a retry avoids only the server that failed last.
- **Fix.** `retries 20`. The tester saw no failure in 6 rounds with it.
- **Weighed.** Marking a server down at its first failed connection would also mark down gateways that are only overloaded.
- **Cost.** While no gateway takes a connection and the checks have not given them up, a request can wait 20 s, not 4, for its 503. That was not measured.
- **Test.** `haproxy_finds_the_last_gateway_before_its_checks_give_up_the_other_two`. It is a race: without the fix it failed in two runs of three.
