# spec-12: other wallets' restores miss the uncollected tokens of `pay` and `send --order`

**Found by** a tester of stock wallets and standards (a model). It is **open**.

**How it shows.** A wallet with 1,000 runs `send 900 --order gift`, and is lost with the token. cdk-cli restores 100. `tallow wallet restore` finds it all.

**Cause.** Such a token's secrets follow from its id, so that every copy makes the same token again. Other wallets look only on NUT-13's counters.

**Weighed,** and not built: counters, with the first in the sealed note. A swap's counters need not be consecutive, since refused ones are used again. The note is lost when
its input's keyset is archived, or a proxy drops it, and today a plain token is found without it. A copy would then take the payee's coins for its own and spend
them, which is worse than money that the words still find.

**Marked test.** `the_coins_of_a_named_token_are_where_other_wallets_restore_them`.
