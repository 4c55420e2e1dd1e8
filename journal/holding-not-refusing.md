# Holding requests instead of refusing them

## The problem

[Admission](admission.md) kept a gateway's queue short: 2 s of work, and 0.3 s once it had begun to refuse. That suits clients that go away when they are refused, and all our trials had
only those. Stock wallets send again at once. The backlog then only moves to the clients, and returns as tens of thousands of refusals a second. A refusal costs a gateway nearly as much as
an answer, since most of either is TLS and HTTP. Where gateways and signers share cores, refusals take the time that would have cleared them, and the bank stays collapsed
([tail-2](bugs/tail-2-refusals-keep-a-bank-collapsed.md)).

The short queue also needed a rule for each case in which a backlog is no overload: an outage, a pause of the gateway, a cold start, a distant signer, and clients that leave.
