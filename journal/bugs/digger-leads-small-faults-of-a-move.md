# Four small faults in the fixes of moves and strays

A tester (a model) of [moves](../moving-the-archive.md) and [strays](../names-and-bad-objects.md) saw the first two, and found the others by reading. Each test fails without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `apply` refused to redirect or resume a move without `--overwrite`. | The vault had noted the new place, and the log still named the old one. | A move to the place that the vault has noted counts as applied. | `a_region_that_is_lost_while_the_new_place_lacks_its_bases_loses_no_spend` |
| With only the new place down, the alarm said that payments wait. | It had the text for a place that is in charge. | It says that the move waits. | `payments_wait_for_the_old_place_until_it_is_given_up_and_never_for_the_new_one` |
| On Kubernetes, a move from a role to an access key would take away the token that the old place needs. | The pods' token followed only the plan. | Sequencers keep it while their bundles name a former role. | `sequencers_keep_their_token_during_a_move_to_an_archive_that_needs_none` |
| An unreadable stray under `bases/` made an archive pass for complete. | Whatever was unreadable got the benefit of the doubt. | Such a base counts only if its first page or chunk is authentic. | `a_stray_name_of_a_base_or_of_the_first_object_makes_no_archive_complete` |

**Open.** A stray *note* that is unreadable too still counts, and so costs new bases. And when `apply` replaces refused credentials, it asks for a copy of `machines/` before it has checked that this folder is not out of date.
