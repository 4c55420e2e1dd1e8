# dial-1: 150 nodes on four busy cores kept reconnecting

**Found by** a trial of large banks (a model), where it went on for seven minutes.

**Cause.** Such a bank has about 5,000 links, and all shake hands at once. Each end gave a handshake 3 s. They were all slow together, so most were given up half done and begun again, and
that work kept the rest as slow. Two things added to it. A handshake that succeeded while its link had nothing to send was thrown away as old news. And a peer that was silent for 1.2 s was hung up on, which
cost another handshake.

**Fix.** Each transport keeps an average of the handshakes that have succeeded, and adds four times that to both limits, up to 30 s. A success is kept.

One run each of 147 nodes, pinned to four cores of a busy machine. A cell is the connections opened in about 6 s:

| After, s | 12 | 18 | 24 | 30 | 42 | 60 |
|---|--:|--:|--:|--:|--:|--:|
| 0.4.0 | 5,623 | 6,161 | 4,733 | 5,744 | 3,048 | 309 |
| With the fix | 2,018 | 878 | 1 | 0 | 0 | |

We did not measure the three changes apart.

**Cost.** After slow handshakes a dead path is noticed later, by a time that halves every 20 s. No payment waits for that.

**What is left.** That bank still keeps its four cores busy at rest, since every signer polls every store and is pinged by every gateway. A first payment took 3 s.

**Tests.** `a_handshake_is_given_longer_while_others_are_slow_too` and the one after it, in `crates/server/runtime/tests/transport.rs`.
