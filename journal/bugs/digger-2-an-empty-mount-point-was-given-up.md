# digger-2: an archive behind an empty mount point could still be given up

- **Found by** a tester, in the fix of [steward-3](cairn-6-recover-makes-a-blank-bank.md).
- **How it showed.** At `at_risk = 0`, with old disks and a share that was not mounted yet, `recover --accept-loss 640 --without archive` began a generation that could commit nothing. Once the share was back, the bank buried the archive's later spends, and 10 of 10 spent coins cleared again.
- **Cause.** The refusal knew only a bucket that gave an error. An empty place, or one whose last object is unreadable, stalls a leader just as well.
- **Fix.** Under a limit the flag is refused unless the archive has a last object that can be read. `bundles --without archive` writes one, so a bucket that is gone for good can still be given up.
- **Test.** `under_a_limit_an_archive_that_is_only_away_is_not_given_up`.
