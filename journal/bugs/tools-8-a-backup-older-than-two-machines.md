# tools-8: a backup from before two machines were replaced could not be recovered from

- **Found by** a tester of the operator's tools (a model), on real processes.
- **How it showed.** One machine was restored, and the two newer ones started empty. `recover` waited for the two that they had replaced.
- **Cause.** As in [leads-5](leads-5-waiting-for-removed-machines.md), the voters came from the chosen copy's view alone.
- **Fix.** The same [amendment](../changes-in-a-lost-history.md). The new stores get the old ones' ranges, and copy them.
- **Cost.** None beyond that one's.
- **Test.** `a_copy_from_before_the_machines_were_replaced_goes_on_with_the_new_ones`.
