# roll-1: signers that hung before the backups passed for witnesses of a whole restore

- **Found by** a tester of the new recovery (a model), on real processes.
- **How it showed.** All signers, on machines of their own, hung. The rest was backed up, `apply` replaced the signers, and 10 coins were spent. The backups were then put back, and the old signers woke. The bank was rightly held, but plain `recover` said "Nothing is lost", and all 10 coins cleared again. If the old signers were restarted, the loss was unknown.
- **Cause.** `is_watched` takes "all of the signers" from the restored view, and asks only whether each has heard a leader at any time. Their marks cover all that was signed only if that list is the present one, which a backup cannot show.
- **Made by** b9e7a6c2, the fix of fork-known-5, which let signers count as witnesses. d0c48d0f states an unknown loss.
- **Fix.** Signers are no witnesses again, and no longer say whether they have heard a leader. Applying `has_kept_up` to them, as vouch-3 did to stores, would close it only if the hang began over a minute before the backups.
- **Cost.** If two logs are lost and the stores have restarted, the loss is unknown even though every signer kept running.
- **Test.** `signers_that_hung_since_before_the_backups_are_no_witnesses`, with hangs of an hour and of two seconds. It failed before the fix. The tester's script was not run again.

**Later.** No store or signer is a witness any more. [Only logs prove](../what-proves-nothing-lost.md) that nothing is lost, and `only_two_current_logs_show_that_nothing_is_lost` replaces the unit tests of `recover` above.
