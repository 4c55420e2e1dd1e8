# api-9: locks gave 10001 to witnesses that the manual said would open them

**Found by** a tester of the public API (a model).

**How it showed.** A lock without refund keys, past its locktime, refused the witnesses `x` and `null`. And 683 coins locked 2 of 3, each with two good signatures, were
refused where 682 cleared.

**Cause.** The witness was parsed before the lock was looked at. And a request may call for only 4,096 signature checks, which no page said.

**Fix.** A witness that cannot be read is now a wrong one that shows nothing, so the lock decides. It is not recorded, since wallets parse the witnesses in a status.

The limit stays, and is now in the manual. A witness does not say which key made which signature, so the largest request could call for about 100,000 checks, which is
seconds of a signer for one request. The refusal comes at once, says what to do, and loses nothing. Its code stays 10001, which refuses only those bytes: the same spend
with fewer spare signatures can succeed, and released clients know that code. So the report's script still shows its first case.

**Cost.** A locked coin's witness is parsed once more. Within ten minutes of the locktime, an unreadable witness gets a 503 like any other wrong one.

**Test.** `a_witness_that_cannot_be_read_is_only_a_wrong_one`, in `crates/cashu/tests/lock.rs`. The limit already had a test there.

**The limit is still open,** since a line in the manual is no fix. Three ways out were weighed, and none was built.

- *No limit.* The worst request is then 1,000 coins of 14 keys and 7 signatures: 98,000 checks, or about 3 s by the signer's weights. If its last witness is wrong it can be sent
  again for nothing, and each time it fills a gateway's window for large spends, which admits one request of any size. That trades a refusal which loses nothing for a way to stall others.
- *Checking in instalments, up to the first lock that stays shut.* The sender puts that one last.
- *A higher limit.* It would hide the report's case, and move the bug to the next kind of lock.

What is left to try is one pass that assumes signatures in the order of their keys, which needs at most one check for each key, with the limit only for the locks that it leaves shut. The signer checks in one batch today, and this takes several.
`a_full_request_of_coins_that_are_locked_two_of_three_passes` is expected to fail.
