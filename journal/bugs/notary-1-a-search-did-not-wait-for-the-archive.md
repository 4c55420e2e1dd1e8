# notary-1: a second copy of `treasury/` printed money that the archive lacked

- **Found by** a tester, in the fix of ebb-1.
- **How it showed.** With the bucket down and `at_risk` above 0, a redemption or an issue rightly got no answer. Its repeat from another copy of `treasury/` printed the token at once. After a restore, 256 bought 512, and one order of 640 paid 1280.
- **Cause.** The second copy finds the token by restoring its outputs. That is a wallet's call, so it does not wait for the archive.
- **Fix.** After a search that has found something, the command reads an empty page of a feed, which does wait, before it saves or prints anything.
- **Test.** `an_order_that_another_copy_has_issued_is_printed_only_once_it_is_archived`. Only the tester's script covers the redemption.
- **Cost.** One more call after such a search. While the bucket is down, another copy cannot print an old token either.
