# pool-6: after pooling, no keyset was active

- **Found by** reading the fix of [sim-1916](sim-1916-a-rotation-hid-archived-epochs.md), before any release had pooling.
- **How it showed.** A fork had rotated its seed, and run on until it had archived the lead's active epoch. The new generation began with that epoch both active and archived.
- **Cause.** The fork's stages were taken without the epochs that it had opened in their place.
- **Fix.** A generation always begins with an active epoch that issues.
- **Cost.** That epoch can start later than log time, so its coins live longer than the schedule says.
- **Test.** `a_keyset_is_active_though_a_fork_with_another_seed_has_archived_the_leads`.
