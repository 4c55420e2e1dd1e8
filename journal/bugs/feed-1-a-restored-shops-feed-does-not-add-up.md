# feed-1: a restored shop's feed does not add up

**Found by** a tester of the merchant server (a model), on real processes, before it was released.

**How it showed.** After a restore, a withdrawal that had been rejected and taken back had `withdrawn` and no `withdrawal_returned`. The events of refunds and withdrawals that the backup lacked
had no ids, even once the shop had asked for them again.

**Cause.** Since [quote-1](quote-1-a-strangers-mint-is-reported.md), a refund's quote that is found minted gets no event, because a wallet prints that quote. And a scan learns of a payment from its note, which has no caller's id.

**Fix.** A server shows no such quote, so it puts one that is minted down to its lost self. An event without a name takes that of its order when it is read.

**Cost.** A reader that has passed such an event before the shop asks again never sees its id. Repeating the event would have counted its money twice.

**Test.** `a_restored_feed_has_each_refund_and_withdrawal_with_its_id_and_its_end`.
