# holdall-7: after a keyset is archived, the library's retries stay pending

**Fixed.** Found by a tester (a model), with the Node package and a bank with short epochs.

**How it showed.** Once a payment's keyset was archived, a repeated `withdraw`, and a restored wallet's repeated `send`, gave `pending`. The reason
was the raw body of a 503. The manual says to repeat such a call, where `untraced` would tell the app to ask the other party.

**Cause.** An open wallet keeps its unanswered request between calls, and its list of keysets for three seconds. It sent that request, took "too old to tell" for a passing failure, and
made the same request again before it had the new list. A call with little patience had then used up its tries. With a patience of 2 s we saw two such calls in a row, and none that stayed so.
A command starts with a new list, so it met this only if the keyset was archived while it ran.

**Fix.** At that answer the driver first asks for the keysets and the time. If those show the keyset archived, the request has not failed, and the shop asks what
it needs instead. We did not let the 503 itself mark the keyset: a zone that was cut off through a recovery can say that of a keyset which is alive.

## A wrong answer behind it

The test of a lost melt then ended as "refused for good: the coins have expired", though the bank had paid out. A token that its payee had collected ended the same way, and
the wallet counted its coins as its own expired ones. It took one failed request in a process that stayed open until the keyset was archived.

Coins near their end skip a second try at asking whether they are spent, since their swap will show that. Archived coins get no swap, so the guess became the verdict. They now wait for the answer.

**Tests.** `crates/clients/wallet/tests/wallet/archived.rs`.

## The balance of 64 in 100

The withdrawal's first swap had cleared, and its reply was lost. It was not repeated until the keyset of its outputs was archived too, which takes over two years by default. The bank then no longer knows that it
signed them, so the 36 that went into that swap can be neither restored nor redeemed. That is the end of the [retry window](../../docs/promises.md). The call says `untraced`.

## Smaller points from the same test

A lock's time was shown in seconds since 1970, and is now a date (`a_locks_time_is_shown_as_a_date`).

These are open, and no fix was tried. A repeated payment request under a second id is called an id with other terms: `a_request_that_another_id_has_paid_is_not_blamed_on_the_new_id` is expected to fail.
A restored payee says that a token which it took for another order went to "a spend that no invoice names". Python takes `True` for an amount of 1. **No test yet** for those two.
