# stall-4: a wallet that 0.3.0 restored gave up an invoice's outputs

**Found by** a tester of the wallet (a model).

**How it showed.** 0.3.0 restored a shop from its words. After the upgrade it took a token for a lost locked invoice, and after a second restore another.

**Cause.** 0.3.0 did not list the gaps that its scan crossed as unsigned, so the invoice's counters passed for signed.

**Fix.** That of [stall-2](stall-2-skipped-counters-pass-for-signed.md). If 0.3.0 itself took the first token, it used other outputs, and that is [copy-6](copy-6-a-token-without-its-invoice.md).

**Cost.** The same.

**Test.** `a_shop_that_an_earlier_release_restored_collects_on_an_invoices_own_outputs`.
