# wallet-17: a backup that lacks a payment's file fails for good

**Found by** a tester of the wallet (a model).

**How it showed.** A backup listed the folder before `send` and copied it after. From the token's day of take-back, every command gave 1.

**Cause.** The state listed a payment whose file was missing, and the error ended every refresh.

**Fix.** A scan, or that day, stops listing a payment whose file does not hold its token. The scan finds plain coins as the words would. A missing
`keyset-ID.json` had the same effect, and is now fetched again.

**Cost.** The wallet opens each live keyset's file when it starts.

**Test.** The wallet was rewritten since, and has no such files now. `a_backup_opens_whole` guards its backups. For an old folder, `a_damaged_file_costs_only_its_own_deal_and_an_old_password_is_not_published`
has a damaged file, but no test has a missing one.
