# pool-4: pooling strands the coins of a keyset that only another history opened

**Open.** `recover` now says so, where it was silent.

- **Found by** a tester of pooling (a model), on real processes.
- **How it shows.** One history runs `rotate seed` and issues coins in the new keyset. Everything is restored from before that, and the second history opens an epoch of the same number under the old seed.
  After pooling, the first keyset's coins and the retries of its swaps get a final 12001. Their value counts in the other keyset's books, and the audit passes.
- **Cause.** Records, books and keys are all filed by the epoch's number, and an epoch has one keyset. The lead's is kept.
- **Done.** `recover` names each such keyset with the value of its coins, before the loss is accepted. That is `lost_keysets` in JSON.
- **The fix to try.** Let an epoch list further keysets that can be spent and issue nothing. They would share its records and books. It changes the view, and every look-up of keys in signers and gateways.
- **Tests.** `a_keyset_that_cannot_be_kept_is_named_with_its_coins`. `a_keyset_that_only_another_history_opened_is_kept` is expected to fail.
