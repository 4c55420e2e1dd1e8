# port-9: Through a proxy that is not listed as trusted, one stranger's junk holds every other wallet's payment for over a second

**Found by** a tester of the public port (a model). Both causes are fixed for junk in batches. A flood of single requests is [load-5](load-5-crowds-shut-out-merchants.md).

**Rank:** 3. **Needs:** a stranger

**Promise:** docs/operating.md: "Without the list, each connection of a proxy counts as one client. Junk and replays then still cost other wallets nothing".

## Steps
1. Run deploy/haproxy.cfg before three gateways, with no `trusted_proxies`.
2. From one address, on 1,200 connections, keep posting to `/v1/swaps/binary` 1,000 swaps that end after a secret's length, which says 1 MiB. That is 29 KB, with no coin in it, forged or other.
3. Pay from two other addresses.

## Expected
Payments as quick as before, or at least within 200 ms.

## Got
The median payment takes 1.1 to 1.3 s, in place of about 10 ms, and the longest over 2 s (2 runs of 2).

## Cause
- The junk uses up the credit of each proxy connection that carries it. The proxy then gives those connections to honest requests, which wait in the back line with the whole flood, since all are of one network (crates/server/http/src/account.rs, `line`).
- This junk is dear: 12 ms for 29 KB, against 1 ms for empty swaps. Borsh allocates and zeroes up to 1 MiB for a string before it finds that the bytes are missing (crates/roles/gateway/src/parse/binary.rs:17). Cheaper junk, `{"swaps":[0,0,…]}`, gave a median of 0.2 s (1 run).

## Control
With the same flood sent straight to one gateway over TLS, no payment takes over 200 ms.

## What is fixed
A coin's secret and witness now get memory only as their bytes come, 2 KiB at a time. Those are a swap's only strings, and an honest one still takes one allocation.
`a_length_with_nothing_behind_it_costs_no_memory` failed before that. The tester's script stops in its set-up, since the proxy's key has moved. A copy with the new folder
no longer shows the bug: in one run on a very busy machine, the median payment took 12 ms on a kept connection and 38 on new ones.

## Why credit could not help
Without the list, wallets cannot be told apart. To refuse `proxy = true` without `trusted_proxies` would stop plans that 0.5.0 allowed. A limit on each address's requests in the
shipped files was not tried.

On a quiet machine of 32 cores, three runs of that copy gave medians of 127, 87 and 96 ms on a kept connection, and 161, 85 and 147 on new ones, against 5 and 14 without the flood.
No payment failed, but the longest took 352, 326 and 544 ms. To believe `X-Forwarded-For` without the list was weighed and not built: behind a proxy that only ends TLS, a stranger would get new credit with each request.

## Light requests pass batches
The wallets cannot be told apart, but their requests can. A batch of 1,000 junk swaps costs a thread a thousand refusals, and its path says so before its body is read. So a batch whose
connection has no credit waits in the back line again, and counts there as 256 steps. A single request then waits for about one batch in 256.

We stood in for the proxy: 400 connections posted `{"swaps":[0,0,…]}` to a gateway of one thread, and another connection from the same address lost its credit in the same way and then asked for a coin's state.
Three runs each, in turn, on eight cores of a busy machine:

| That query, in ms | Median | Longest |
|---|---|---|
| Before | 1,026, 1,333, 1,350 | 1,104, 1,375, 1,423 |
| After | 18, 19, 16 | 27, 30, 29 |

The flood was served as fast as before. It was not run again through HAProxy. An honest batch on such a connection still waits with the junk, so list the proxy in `trusted_proxies`.

**Test.** `a_single_request_passes_its_neighbours_batches_in_the_back_line`.
