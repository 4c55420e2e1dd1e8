# clients-10: a swap outlasts the keyset of its outputs

**Found by** a tester of the clients (a model).

**How it showed.** A refresh was lost, and the folder lay unused until its outputs' keyset was archived. It stayed open for good, and each sale waited
out its patience.

**Cause.** That of [wallet-12](wallet-12-a-scan-outlasts-its-keyset.md): a swap of archived coins is asked as a restore, which then gets `archived`
too.

**Fix.** The same. The swap ends as expired, since whatever it bought has expired too.

**Cost.** None.

**Test.** `a_swap_ends_once_the_keyset_of_its_outputs_is_archived_too`.
