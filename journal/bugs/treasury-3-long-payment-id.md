# treasury-3: unsigned deposits with long payment ids made a gateway drop others' requests

**Found by** a tester of the treasury (a model).

**How it showed.** Beside 64 connections that posted payment ids of 4 MiB, honest swaps and deposits waited for up to 10 s. The gateway dropped 113
messages to signers, and its one thread reached 1,165 MiB.

The cause, the fix, its cost and the tests are those of [api-7](api-7-long-fields.md). This report also named the other unlimited fields: a melt
quote's `request`, a quote's `unit`, a melt's `quote` and a mark's `seen`.
