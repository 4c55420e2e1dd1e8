# wallet-17: a backup that lacks a payment's file fails for good

**Found by** a tester of the wallet (a model).

**How it showed.** A backup listed the folder before `send` and copied it after. From the token's day of take-back, every command gave 1.

**Cause.** The state listed a payment whose file was missing, and the error ended every refresh.

**Fix.** A scan, or that day, stops listing a payment whose file does not hold its token. The scan finds plain coins as the words would. A missing
`keyset-ID.json` had the same effect, and is now fetched again.

**Cost.** The wallet opens each live keyset's file when it starts.

**Test.** `a_backup_that_lacks_a_payments_file_works_past_the_day_of_its_take_back`, `a_backup_that_lacks_a_keysets_file_fetches_it_again`.
