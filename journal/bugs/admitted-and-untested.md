# Open faults that other entries admit

A model read the journal of 0.7.0 for faults that it admits and that the known issues lacked. These are the ones that still stand. None was run again, and each has **No test yet**.

| Id | What can happen | Where it is admitted |
|---|---|---|
| scrub-1 | Damage in the archive is found within `scrub_every`, 30 days by default. The log has one copy, so damage and a lost region together can lose records. | [Incremental bases](../incremental-bases.md), "What is left" |
| kb-30 | Clocks that are ahead, in four ways, open locks and expire keysets early. | Its own file |
| quote-1 | Whoever read the URL of a deposit quote of 0.6.0 can mint it. | Its own file |
| ledger-1 | After a loss, a customer who spends a freed coin, and whose payout was lost, loses the melt's other coins. | Its own file, "Cost" |
| ledger-3 | A locked output that a carrier moves to the next keyset loses its refund. | Its own file |
| relay-2 | With spares, payments stop if two voters fail within 2 s, or in three rarer orders of faults. | [Spare sequencers](../spare-sequencers.md), "What is left" |
| gusset-2 | `recover` can wait for a removed store, or for a log that it cannot read. | Its own file, and kb-38's |
| plumb-2 | `resume-mints` does not end while the core system keeps cancelling deposits. | Its own file |
| api-11 | In an outage, one address can fill a gateway's thread with held requests. | Its own file |
