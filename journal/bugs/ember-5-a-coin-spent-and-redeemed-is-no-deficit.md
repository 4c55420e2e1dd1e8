# ember-5: a coin that one history spent and another redeemed shows as no deficit

**Found by** a tester of redemptions (a model). **Fixed,** but for a spend that is archived.

**Symptom.** One history spent 16 shortly before its keyset expired. The bank went back, a loss was accepted, and the same coins were redeemed. Once the first history was pooled,
`deficit` and `honoured_twice` stayed at 0. The keyset's `expired` fell instead, so its last honest holder got a 503, `books`, with the alarm for an overdraft.

**Cause.** Pooling finds a coin that was honoured twice when two records meet in one epoch table. A redeemed coin is filed in another epoch than a spent one, so they never meet.

**Fix.** Pooling looks for each spent coin among its keyset's redemptions, and for each redeemed one in its keyset. Where both records exist, it writes one output of the coin's value into the
epoch of redemptions, which issues nothing else. The ordinary sums then give the deficit, and give the keyset's cap back to its honest holders. A recovery that adopts such a claim from a log's tail writes the same output.
A retry no longer writes a lost input again if its coin has been redeemed since. Only melts had that rule.

| Option | Verdict |
|---|---|
| Leave the second record out, as for two swaps | Its retry looks in its own epoch, would find nothing, and would be refused. |
| Count the coin with the other stand-ins | Those do not name a keyset, so the cap would stay short. |
| **Keep both, and add an output to the keyset's redemptions** | Chosen. The ledger's rules for the deficit and the cap did not change. |

**Tests.** `a_coin_that_one_history_spent_and_another_redeemed_is_a_deficit`, `a_coin_counts_once_for_each_spend_after_its_first_in_any_order_of_recoveries`,
`an_adopted_redemption_of_a_spent_coin_is_counted_as_honoured_twice` and `a_swaps_retry_does_not_write_a_freed_coin_that_has_been_redeemed`.

## The limit: a spend that is archived

Once the keyset is archived, the spend is only a tombstone: 12 bytes of a hash of the secret, with no keyset. Take two archived keysets, which each have a plain coin of the secret S and one of the secret T, all of one value.
The first history spends S of the first keyset and T of the second in one run, and the other two coins in the other. Its tombstones, outputs and books are the same in both runs. The second history redeems S of the first keyset.
That coin was honoured twice in the first run alone, and pooling reads the same bytes in both.

So pooling counts nothing for a tombstone. Counting it would let anyone who reuses a secret put a false deficit into the books. It takes a history that stays apart from before the keyset's expiry until its archiving, 30 days later by default.
The loss then shows as an overdraft of that keyset's redemptions, and `recover --accept-loss SUM` lets the last holders through. If it is the spend that is pooled, its outputs show as a deficit anyway.

## An attempt to beat this proof

A model that did not write the proof tried to beat it.

| Attempt | Verdict |
|---|---|
| Read the outputs' tags, which differ between the runs | Only signers can link a record to a point, and nobody has the request. The proof should put those outputs in an archived keyset too, and then the bytes are the same. |
| Read the spend from the archive or an old log | Both are pruned, and the other history's may be lost. |
| Count every tombstone, as a redemption does when it refuses one | It is right unless a secret was reused. But it is wrong in the second run, and would then raise the cap with no operator. |
| Work out the tombstone's keyset from the books | **This works if only one keyset can have left it.** That is so if just one is archived. It is also so if the tombstone is new to the second history, and the first has spent from just one archived keyset since they parted. |

**Verdict:** it stands where two archived keysets could have left the tombstone, so no rule is right in every run. But it covers less than was claimed. With the default schedule keysets are archived 90 days apart,
so a history that is pooled within months usually has only one. That part is an open bug. Its fix needs both histories' books in the pooling, which sees only records, and was not built.

**Test.** `a_redeemed_coin_counts_twice_if_its_spend_is_archived` is expected to fail. It has one archived keyset, so it shows the open part.
