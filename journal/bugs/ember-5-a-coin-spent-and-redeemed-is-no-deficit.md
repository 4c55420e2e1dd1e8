# ember-5: a coin that one history spent and another redeemed shows as no deficit

**Found by** a tester of redemptions (a model). **Open.**

**Symptom.** One history spent 16 shortly before its keyset expired. The bank went back, a loss was accepted, and the same coins were redeemed. Once the first history was pooled,
`deficit` and `honoured_twice` stayed at 0. The keyset's `expired` fell instead, so its last honest holder got a 503, `books`, with the alarm for an overdraft.

**Cause.** Pooling finds a coin that was honoured twice when two records meet on one shelf. A redeemed coin is filed in another epoch than a spent one, so they never meet.

**How far it goes.** It needs an accepted loss, and an expiry between the lost spend and the pooling. The bank pays no more than the keyset's cap. The loss shows as it would without
pooling, as an overdraft, and `recover --accept-loss SUM` lets the last holders through.

**A fix** would have pooling look up each coin on its other shelf too, and note the second record as displaced.

**Test.** `a_coin_that_one_history_spent_and_another_redeemed_is_a_deficit`, which is expected to fail.
