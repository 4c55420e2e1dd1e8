# steady-2: a swap that had got a final 400 was committed through a gateway that woke from a pause

**Found by** a tester of plain faults (a model).

**How it showed.** A swap with a wrong witness, for a lock without refund keys, lay in a paused gateway's socket. Its client tried another gateway and got 10001, since the locktime was over ten minutes off. The first gateway
woke after the locktime, and the swap cleared, to outputs that a refused wallet throws away.

**Cause.** The refusal rested on no copy of a request living for ten minutes. The fix of [core-4](core-4-a-refused-swap-commits-after-a-pause.md) made that true behind a gateway, but a request bears no date before one reads it.

**The rule.** A request that time alone can make valid never gets a final answer.

**Fix.** The exception is deleted. A wrong witness on such a lock gets 503, `locktime`, as an empty one always has, and as it did in 0.1.0. The verdict no longer reads the signer's clock.
To have a gateway drop its sockets after a pause would only have moved the copy to a proxy. To refuse a wrong witness after the locktime too would break NUT-11, and the refunds of stock wallets.

**Cost.** Whoever signs such a coin with the wrong key is no longer told so by a code. The 503's text says that the witness does not open the lock until then, and `opens_at` says when. Of the stock wallets only
Nutshell makes such locks. Given one that is for somebody else, each of the three ends with an error and loses nothing. `tallow wallet` judges the lock itself before it sends anything.

**Tests.** `a_wrong_key_is_not_refused_if_a_late_copy_of_its_request_would_clear` and `a_wrong_witness_is_refused_only_if_no_time_would_let_it_in`. They replace two that demanded the refusal. The stock wallets'
test of a wrong key now expects "not yet" for Nutshell's lock, and still that the thief gets nothing and the payee all.
