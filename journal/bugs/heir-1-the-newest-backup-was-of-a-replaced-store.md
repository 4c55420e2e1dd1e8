# heir-1: `recover` threw away the newest backup, since its store had been replaced

- **Found by** a tester of the fixes of vault-4 to 6 (a model), on real processes.
- **How it showed.** One store's backup was newer than the rest, and that store had since been replaced. `recover` named it as the furthest history, and went on from the older ones. 32 coins cleared again under `--accept-loss 0`.
- **Cause.** A removed store was kept only if no other held its slots at all, however far behind.
- **Fix.** It is kept unless another is as full, provided that its zone has a new store which holds nothing yet, and no node which answers has seen its removal. It is then a source like any other, and its heir copies from it.
- **First try.** Without the new store, it broke `a_store_that_the_operator_has_removed_is_no_source_though_it_is_the_fullest`: a store that kept its disk can refuse a certificate
  though its view does not show that. A store that was removed with no successor is therefore still passed over, but it is named, and the value of its records must be accepted.
- **Cost.** That zone serves only after its copy.
- **Test.** `a_replaced_store_whose_backup_is_the_newest_is_the_source`.
