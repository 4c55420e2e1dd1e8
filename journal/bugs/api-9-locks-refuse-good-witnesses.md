# api-9: locks gave 10001 to witnesses that the manual said would open them

**Found by** a tester of the public API (a model).

**How it showed.** A lock without refund keys, past its locktime, refused the witnesses `x` and `null`. And 683 coins locked 2 of 3, each with two good signatures, were
refused where 682 cleared.

**Cause.** The witness was parsed before the lock was looked at. And a request may call for only 4,096 signature checks, which no page said.

**Fix.** A witness that cannot be read is now a wrong one that shows nothing, so the lock decides. It is not recorded, since wallets parse the witnesses in a status.

The limit stayed at first, and was put in the manual. A witness does not say which key made which signature, so the largest request could call for about 100,000 checks, which is
seconds of a signer for one request. The refusal comes at once, says what to do, and loses nothing. Its code stays 10001, which refuses only those bytes: the same spend
with fewer spare signatures can succeed, and released clients know that code.

**Cost.** A locked coin's witness is parsed once more. Before the locktime, an unreadable witness gets a 503 like any other wrong one.

**Test.** `a_witness_that_cannot_be_read_is_only_a_wrong_one`, in `crates/cashu/tests/lock.rs`. The limit already had a test there.

## The limit

A line in the manual is no fix. Three ways out were weighed first, and none was built.

- *No limit.* The worst request is then 1,000 coins of 14 keys and 7 signatures: 98,000 checks, or about 3 s by the signer's weights. If its last witness is wrong it can be sent
  again for nothing, and each time it fills a gateway's window for large spends, which admits one request of any size. That trades a refusal which loses nothing for a way to stall others.
- *Checking in instalments, up to the first lock that stays shut.* The sender puts that one last.
- *A higher limit.* It would hide the report's case, and move the bug to the next kind of lock.

**Fix.** A request past the limit is no longer refused. Its locks are checked in one pass that takes the signatures to be in the order of their keys, which needs one check for each key. A secret has room for 14 keys,
so a lock with up to 14 pairs costs no more than that in any order, and keeps the full search. So 1,000 coins locked 2 of 3 or 3 of 4 clear as they come, and 1,000 of any lock clear if sorted. `lock::sign` sorts.

The plan was a second, full search of whatever that pass left shut. It would need two rounds in the signer. And a lock that the pass opens only by its refund would be left shut before its locktime and not after, so a
request could be refused and later clear. Now the way of checking depends on the bytes alone.

**Cost.** The worst request is 14,000 checks, which cannot be batched, where it was 4,096 in batches. Its weight at the signer says so, and it goes in turns like other large work. It was not timed.

**What stays open.** Large locks whose signatures are out of order, in a request past the limit. BIP-340 hashes the key into the challenge, so a signature does not reveal its key, and a good witness in an unknown
order costs as much to check as a bad one. Only the first way out above would accept them all.

**Tests.** `a_full_request_of_coins_that_are_locked_two_of_three_passes`, `past_the_limit_small_locks_open_in_any_order_and_large_ones_in_that_of_their_keys`, and
`no_request_calls_for_more_checks_than_its_secrets_have_room_for_keys`. `a_large_request_of_large_locks_passes_with_its_signatures_in_any_order` is expected to fail.
