# late-2: after a recovery, one client's swaps of an unknown keyset stop all payments at a gateway

- **Found by** a tester of the latest fixes (a model), before any release had it. The fix of [tally-2](tally-2-keysets-wait-for-log-time-after-a-restore.md) made it.
- **How it showed.** While log time was an epoch behind, 1,000 swaps of a made-up keyset were held for 55 s, and everyone else got "overloaded".
- **Cause.** The signer's new answer was `Doubt::Unavailable`, which tells a gateway to keep the request for another signer.
- **Fix.** It has a doubt of its own, `Behind`, which a gateway passes on at once and holds against its sender, as it did the refusal. A request for such
  a keyset's keys gets a 503 at once too.
- **Cost.** None.
- **Test.** `a_coin_of_a_keyset_that_lost_history_opened_is_not_refused` names the doubt, and the gateway's table of doubts that it passes on lists it.
