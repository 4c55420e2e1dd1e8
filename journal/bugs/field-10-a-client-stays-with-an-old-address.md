# field-10: a client stayed with a name's old address for as long as that gave errors

- **Found by** a tester of deployments (a model).
- **How it showed.** A shop knew its bank by one name. The proxy there lost its gateway and answered 502, and the name was moved to a working address. Seven minutes later the shop had still sold nothing.
  A wallet never tried a name's second address while the first answered 503. The leader stayed with a bucket's old address for 700 calls.
- **Cause.** Our HTTP libraries leave an address only when TCP fails, and close only idle connections. An error is a whole reply, so its connection is kept, and a client that retries never leaves it idle.
- **Fix.** A request without a useful answer replaces the whole pool of connections, at most once in 2 s. A client of the bank then takes the name's next address, and also replaces its pool each minute.
  The bucket's library takes a name's addresses at random. A bank that is given by its IP address keeps its connections.

| Option | Verdict |
|---|---|
| Close only the connection that got the error. | A server has many, and would meet an error on each. The new one would go to the first address again. |
| Move only after an error that is not the bank's own. | A gateway that is cut off gives the bank's own 503, and the next address may be in another zone. |
| Move after each failure. | An overloaded bank would get a TLS handshake with each retry. |
| Take the next address each minute too. | A client would keep returning to one that is broken. |
| Count the failures of requests that began on the last pool. | Timeouts arrive for 10 s after a move, and would send the client back to the silent address. |

- **Cost.** While a bank that has a name answers 503, each client opens its connections again every 2 s. Behind an HTTP proxy it is the proxy that chooses the address.
- **Tests.** `a_client_that_keeps_asking_follows_a_name_away_from_an_address_that_gives_errors`, the three in the client's `connections.rs`, and the bucket's `a_connection_that_gives_errors_is_given_up`.
