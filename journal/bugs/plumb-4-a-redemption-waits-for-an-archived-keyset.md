# plumb-4: `treasury redeem` keeps asking about a keyset that has just been archived

**Found by** the [last check of 0.7.0](../last-check-of-0.7.md), a model, in banks whose keysets are archived every 10 s. It is open. No answer was wrong.

**How it showed.** A token had one spent coin and two expired ones. The command said that the two were redeemed, and was still running, with no token printed, when the tester ended it after 70 s.
It held the lock on `treasury/redeemed/` all that time, so other redemptions waited.

**Cause.** For the coins that it leaves out, the command looks in every listed keyset for another copy's result. If one is archived meanwhile, `/v1/restore` gives the 503 `archived`, which never changes.
The client repeats that call for its whole minute of patience. Only then does `Minter::search` see that the keyset is gone, and go on.

**What to do.** Let it end, or run it again with the same token and order. With the default terms, a keyset is archived once in 90 days.

**A likely fix.** Take the reason `archived` as the end of that keyset's search.

**No sure test,** since the keyset must be archived between two calls of one command.
