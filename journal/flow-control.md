# Flow control

This is the design of 0.2.0. [One window, and one rule for late](windows-and-lateness.md) replaced its credit, its budget and its probe.

## The problem

Version 0.1.0 limited what a gateway sends a signer, and nothing behind that. A signer sent every look-up at once, hedged each read
that was slow, and read again whenever the leader found an answer too old. So a slow store got more work, fell behind the log, and
made every answer too old.

We reproduced it on three machines of 8 cores. Zone c was down, and each other store shared one core with 18 busy loops. The load was
4,000 wallet-shaped payments a second, cut off for 10 s, with each sent three times afterwards. Payments cleared fell to zero, and
were still at zero 70 s later.

The loops must be started in the store's own session. Otherwise the kernel's automatic groups give the store half of the core, however
many loops there are, and nothing collapses.

## Credit

| Hop | The limit | Who sets it |
|---|---|---|
| Signer to store | Look-ups outstanding | The store, in each reply |
| Signer to leader | Bytes of claims without a verdict | The leader: its bound on the uncommitted log, divided among the signers |
| Gateway to signer | Work outstanding | The gateway, from the delay that the signer reports |

What has no credit waits at the sender, where a cancelled request is dropped for nothing. The signer reports the longest of its three
waits: for its threads, for a store and for the leader. That one number is how admission comes to follow the slowest role.

A wait for a store that is not answering is left out of it. That is an outage, and shrinking the windows would only slow the recovery.

## One budget

Hedges and repeated reads together may add a tenth to the look-ups that were answered, and 500 a second besides. A repeat that the
budget does not cover is not refused, since its payment may already be in the log. It takes only credit that nothing else wants.

A verdict used to be overdue after 500 ms, and its payment was then read and claimed again. On a slow disk that doubled the leader's
work. It is now overdue at three times the last commit's wait.

## A retry is one look-up

A spend writes all of its inputs or none, so the first record found settles it. A read says which look-ups are one spend's, and a store
stops at the first input that it finds. That still sends the keys to every range. So while more than a quarter of recent spends have
been retries, a signer asks about one input first, which costs a new payment one more round trip.

## Choosing a replica

The old rule shunned a store for a fixed time after it was slow or behind, by fixed limits. When every replica is busy, all pass those
limits, and the load swings from one to the next. A store is now judged by the longest wait that it has lately caused, against the
other replicas' and not against a limit. That number fades, and a store in doubt gets empty reads until it has shown itself well.
