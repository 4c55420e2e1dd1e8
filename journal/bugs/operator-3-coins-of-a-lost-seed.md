# operator-3: coins signed after a lost `rotate seed` were refused for good

- **Found by** a tester of the operator's tools (a model), on real processes.
- **How it showed.** After a restore and `recover`, the keyset was unknown. Rotating again gave its number to another seed.
- **Cause.** A keyset's id and keys follow from its seed, number and times, and only the lost entry had those.
- **Fix.** The view that `admin/` keeps has them too, and a recovery [opens those epochs again](../changes-in-a-lost-history.md). The books never issued
  their coins, so those draw on the accepted loss, as the manual says.
- **Cost.** Signers whose bundles were restored too need today's before payments clear. `recover` says so.
- **Test.** `a_freeze_a_seed_a_key_and_a_removal_that_only_the_folder_remembers_are_kept`.
