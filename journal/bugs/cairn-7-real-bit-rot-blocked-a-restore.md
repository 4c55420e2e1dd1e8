# cairn-7: on SeaweedFS, one changed bit in one copy of a piece blocked the restore

- **Found by** a tester (a model), who changed one bit in the server's volume file.
- **How it showed.** The server answered 200 with a body that was cut short. `recover` made no progress, `verify-archive` gave no verdict, and that range wrote no more bases.
- **Cause.** Only `500 InternalError` and `EIO` counted as the fault of one object. Any other error passed for an outage, so the second copy was never tried.
- **Fix.** No error is interpreted any more: see [the rule](../names-and-bad-objects.md).
- **Tests.** `unreadable.rs` in `tallow-archive`, whose bucket now fails with an error that says nothing, as does the simulator's. The finder's script passes on SeaweedFS. The test of the deleted list of errors is deleted too.
