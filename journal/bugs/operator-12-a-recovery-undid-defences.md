# operator-12: a recovery undid a freeze, a new treasury key and a revocation

- **Found by** the simulator, and shown on real processes by a tester of the operator's tools (a model).
- **How it showed.** After a restore and `recover`, a frozen coin cleared, the old treasury key issued money, and a removed signer was a member.
- **Cause.** Those facts were only in the log.
- **Fix.** Every command keeps the view in `admin/seen.json`, and a recovery [begins with the later view's changes](../changes-in-a-lost-history.md).
- **Cost.** That file grows by a few kilobytes. A change that was made from another folder, and that no node in reach remembers, is still undone.
- **Test.** `a_freeze_a_seed_a_key_and_a_removal_that_only_the_folder_remembers_are_kept`.
