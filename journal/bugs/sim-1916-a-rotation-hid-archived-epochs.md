# sim-1916: a fork's new seed hid the epochs that it had archived

- **Found by** the simulator: that plain seed, at 0a4e303c.
- **How it showed.** A fork rotated its seed, and later archived an epoch from before that. After pooling the epoch was live, so the fork's spends in it were tombstones that read "absent", as in [pool-2](pool-2-a-tombstone-read-absent.md).
- **Cause.** Stages were merged only if one list of epochs was the start of the other.
- **Fix.** Of the epochs that both lists begin with, any that either has archived is archived. Those after are [pool-4](pool-4-a-rival-keyset-is-stranded.md).
- **Cost.** That can be the lead's active epoch, which was [pool-6](pool-6-no-keyset-was-active.md).
- **Test.** `a_shared_epoch_is_archived_though_the_histories_opened_different_ones_after_it`.
