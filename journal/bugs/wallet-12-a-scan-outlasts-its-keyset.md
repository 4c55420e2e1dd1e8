# wallet-12: a scan never ends once its keyset is archived

**Found by** a tester of the wallet (a model).

**How it showed.** A restore gave 4, the bank archived its oldest keyset, and from then on no command could pay or invoice.

**Cause.** The scan's question was saved, and only planning passed over archived keysets. The bank answers `archived` for ever.

**Fix.** Whenever the wallet knows the keysets and the time, `Deal::drop_unanswerable` ends every question about outputs of a keyset that is gone: a
scan's, a probe's or a swap's. That covers old folders, and a keyset that goes in the middle of a command, which dropping questions at each open would
not.

**Cost.** None.

**Test.** `a_scan_passes_over_a_keyset_that_is_archived_while_it_asks`.
