# steward-6: at `at_risk = 0`, `apply` could not replace a revoked access key

- **Found by** a tester (a model), who revoked the key first, as one would after a theft.
- **How it showed.** `apply` found no leader, and payments stayed stopped. With `key_number` raised too, `bundles` wrote a key under which nothing was archived, and only `--without archive` was offered.
- **Cause.** `apply` wrote bundles only after steps that must commit, and nothing commits until the bundles have a key that works.
- **Fix.** If the bucket refuses the bundles' credentials and takes the plan's, `apply` first puts only those into the bundles. And while sequencers answer but have no leader, `bundles` refuses another place or key that holds no log.
- **Tests.** `a_revoked_access_key_is_replaced_by_one_apply_that_also_raises_the_key_number`, on SeaweedFS, and `no_bundle_names_an_empty_place_while_the_bank_has_no_leader`.
