# sift-5: a recovery leaves out machines that 0.1.0 only added

- **Found by** a tester of recovery's fixes (a model), on real processes.
- **How it shows.** Under 0.1.0 the nodes are backed up, and then a machine is added. After the upgrade every disk and `admin/` are lost. `recover` leaves that machine out without a word. Nothing is lost, and `apply` adds it again.
- **Cause.** `Inventory::newcomers` adds nodes only if something shows that the view lacks a change of members. In a view of 0.1.0, a higher id does not count as such a sign.
- **Considered.** Counting it, as keep-2 does for free ids. But 0.1.0 recorded no removal. So, by reading, an `admin/` that is older than the backups would bring back the newest node after its removal, which is worse.
- **Fix.** It counts if the roster was copied from a later view than the chosen one. A roster that 0.1.0 wrote last does not say, so there `apply` must still add the machine again.
- **Cost.** None.
- **Test.** `a_machine_that_release_0_1_added_is_kept_though_none_was_removed`.
