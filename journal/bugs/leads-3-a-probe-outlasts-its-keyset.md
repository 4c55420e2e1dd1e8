# leads-3: one lost message ends a wallet's probes

**Found by** a tester who followed up leads (a model).

**How it showed.** A probe's request was lost and its keyset archived. No rotation mended a snapshot after that, and a sale of 500 expired.

**Cause.** That of [wallet-12](wallet-12-a-scan-outlasts-its-keyset.md), and later probes wait for the earliest.

**Fix.** The same, and a probe of a keyset that is gone closes. `balance` repeats probes, and gives 4 while one is open.

**Cost.** None.

**Test.** `a_probe_of_an_archived_keyset_holds_up_no_later_one`.
