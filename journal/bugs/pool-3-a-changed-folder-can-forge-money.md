# pool-3: the manual understated what a changed folder can do

- **Found by** reading. It was not tried.
- **Cause.** The manual said that whoever changes a folder for `--store-backup` can only mark coins as spent. But restore signs any output on record, so an added record is a coin.
- **Fix.** The manual and the option's help say so. The power itself stays: records bear no signature, and a store's own disk has the same.
- **Cost.** None. A forged output shows as `deficit` after the recount, unless a forged input balances it.
- **Test.** None, since only text changed.
