# Cheaper requests at the front

## HTTP/2 without the library

[An HTTP/2 session of our own](../experiments/own-http2/README.md) was on main for a few commits. At 120,000 one-coin status queries a second over TLS, in three alternating runs, gateways took 15.1, 19.1 and 20.5 µs for each,
against 24.5, 26.0 and 27.7 with `h2`. It was taken out again, since a public port should be parsed by a library that many others use.
