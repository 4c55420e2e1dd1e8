# kb-45: lasting errors for good requests

**Found by** the project's own work, which listed four cases as limits. None loses money or gives a wrong answer. The first three have **no fix**.

## A melt above a limit gets 503 until the limit is raised

A melt of 64 is quoted, `limits.payout` is lowered to 50, and the melt arrives. There are three answers.

- **200** breaks "limits hold exactly". The quote is no licence: it is stored nowhere, and a wallet can write its own. A thief who made a quote for any sum in advance, or made one up, sends the same bytes.
  Signed and dated quotes would stop only the second, and the limit exists for the first.
- **400** must be final. Take two runs that are alike until this answer. In one the limit stays. In the other the operator raises it, and a delayed copy of the request arrives. That copy looks like a new melt within the limit,
  and must clear. So the 400 is wrong in the second run, and the wallet has dropped the blanks that got its change.
- **503** is true in both runs.

The one way out is to record each refusal, so that the copy finds it. That record lasts as long as the coins do, costs a commit, and is free to whoever holds one coin and makes up quotes. It would also end the promise
that such a request clears once the limit is lifted, on which wallets that wait rely.

**What to do.** The 503 has the reason `limit`, and its `detail` gives the limit. The coins are unspent. Swap them, which ends the melt for good, and ask for a smaller quote.

## After a recovery, a keyset that never existed gets 503 while log time is an epoch behind

In one run the lost history opened that keyset and issued coins in it, and log time will open it again. In another nobody ever did. The bank's disks are the same, since that history is lost. 12001 would be
final, and is wrong in the first run. The 503 ends when log time has caught up, or an operator confirms the time. See [sim-125](sim-125-a-recovered-banks-list-is-never-current.md).

## HAProxy gives 502 for a dropped request of over 60 KB

HAProxy repeats a request only if all of it fits in one buffer, and has one size of buffer for a process. The gateway that could have answered is dead. A larger buffer [was tried](purse-2-haproxy-drops-a-late-body.md),
and made every request 200 times as dear. A 502 is no answer, so send the request again, or use nginx.

## A large query of sales gets 503 after a leap of log time

It now takes a leap of decades: a query may need 65,535 look-ups. Ask about fewer names at once.

**Test.** `a_melt_that_was_quoted_before_its_limit_was_lowered_gets_an_answer`, which is marked, shows the first.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

- **Give melt quotes an expiry.** Log time is never lowered, so a 400 after the expiry would be final, with no record. Recording each refusal is therefore not the one way out. But until the expiry 503 is still the only true answer,
  stock wallets give up within seconds, and the quotes that exist never expire.
- **Give 400 for a keyset that never existed, once the operator has accepted a loss.** Log time will open that keyset again in the first run, and its coins must then clear.

**Verdict:** it stands, but for that one sentence. No case loses money or gives a wrong answer.
