# Alarms that clear, and a log that cannot block

## Alarms

The leader kept the last objection that the ledger had made to a claim, and showed it as the alarm `books` until it restarted. That alarm
pages an operator to treat the keys as stolen. One objection is that 10,000 payouts are owed, and any customer can bring that about with
10,001 melts of one coin. We went through every alarm of the sequencer and the store. Only `books` and `stranger` never cleared.

| Cause | Now clears | Why |
|---|---|---|
| Too many payouts owed | With the next acknowledgement | It is a fact of the ledger, so it has its own alarm, read from there on every sequencer |
| An overdrawn keyset | When that is frozen or has expired | A timer would let a thief who pauses end the alarm |
| A faulty signer, or a node of another bank | Ten minutes after the last event | Nothing shows that they have been mended |

The overdraft is remembered in the leader's memory, so restarting that sequencer still clears it until the next attempt. A customer who fills the
backlog still makes other melts wait for the core system.

## The log

Nodes wrote to standard error from whichever thread logged. A zone's nodes share one pipe, so when its reader stopped, all of them hung.

Making the descriptor non-blocking was the smallest change, but that flag is shared with every process that has the pipe, and a partial write
would tear a line. So one thread writes, from a queue of 4,096 lines, and the rest are dropped and counted. A process that ends waits half a
second for the queue. The report of a panic goes straight to standard error and can still block, so a panic aborts after a second whether or not
it was reported.
