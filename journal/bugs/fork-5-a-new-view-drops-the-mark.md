# fork-5: a signer forgets the treasury's mark when a new view arrives

**Found by** a tester of forks and recoveries (a model), with proxies that delayed and lost messages.

**How it showed.** A restored bank answered the core system's mark with 200, and paid a coin out again.

**Cause.** A new view drops the marks of nodes that have left, and the treasury's source is no member. The barrier was then sent again without the mark, and
its answer was taken for proof.

**Fix.** A shown mark leaves only by a barrier that carried it, or with its generation. See [treasury-1](treasury-1-a-stopped-bank-is-deaf-to-the-mark.md).

**Cost.** None.

**Test.** `a_new_view_does_not_displace_a_mark`, which failed before.
