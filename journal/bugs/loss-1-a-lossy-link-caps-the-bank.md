# loss-1: a lossy link capped the bank at one TCP connection's rate

**Found by** a stress test (a model). Release 0.4.0 has it.

**How it showed.** With 2% of packets lost between zones, 1,800 wallet-shaped payments a second cleared at 20 ms, and about 550 at 60 ms.

**Cause.** Each link was one TCP connection, under the host's congestion control. CUBIC takes every loss for congestion.

**Fix.** A distant link asks for BBR. One that still falls behind [takes more connections](../lossy-links.md), up to 64, and its bytes travel in numbered pieces.

**Cost.** Eight bytes for each write. A widened link keeps its connections until it breaks, at about 100 KB of memory each, and takes more than one connection's share of a path that is really congested.

**Test.** `a_distant_link_that_is_behind_takes_more_connections_and_keeps_its_order`, in `crates/server/runtime/tests/transport.rs`. Its proxy caps each connection and loses nothing. `bench/lossy.py` loses real packets.
