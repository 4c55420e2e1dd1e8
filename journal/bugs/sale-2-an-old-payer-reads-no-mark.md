# sale-2: a payer of 0.3.0 does not know a sale on other outputs (open)

**Found by** a tester of [marks](../marks.md) (a model). Marks made it.

**How it shows.** A shop runs `rescan`, moves its folder, or has 40 open invoices. Its next plain invoice names no outputs. A payer of 0.3.0 pays it, and `settle` says "a spend that no invoice names".

**Cause.** That release knows its payee only by the invoice's outputs.

**It is open, and no fix exists** but to upgrade the payer. An invoice that 0.3.0 can recognise names its outputs, which is [wallet-known-4](wallet-known-4-a-sale-that-the-words-miss.md). A new version letter
would turn the doubtful answer into a refusal to pay at all. No money is lost: the shop refuses a second token. The manual and the steps to upgrade say so.

**Test.** `a_payer_that_reads_no_marks_knows_the_payee_of_a_plain_invoice`, which is expected to fail. It applies that release's one rule to today's receipts, with a fresh shop as its control.
