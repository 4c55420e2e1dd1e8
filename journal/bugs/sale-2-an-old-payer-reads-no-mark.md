# sale-2: a payer of 0.3.0 does not know a sale on other outputs (a limit of that release)

**Found by** a tester of [marks](../marks.md) (a model). Marks made it.

**How it shows.** A shop runs `rescan`, moves its folder, or has 40 open invoices. Its next plain invoice names no outputs. A payer of 0.3.0 pays it, and `settle` says "a spend that no invoice names".

**Cause.** That release knows its payee only by the invoice's outputs.

**No fix exists** but to upgrade the payer. An invoice that 0.3.0 can recognise names its outputs, which is [wallet-known-4](wallet-known-4-a-sale-that-the-words-miss.md). A new version letter
would turn the doubtful answer into a refusal to pay at all. No money is lost: the shop refuses a second token. The steps to upgrade say so. Invoices now name no outputs at all, so such a payer never recognises the payee of a plain one.

**Test.** None. Only an old program has the fault, and the code that served it is gone.
