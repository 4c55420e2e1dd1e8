# basket-1: after an accepted loss, a wallet's words miss what it earns afterwards

**Found by** a tester of the clients (a model). It is fixed for this wallet.

**Symptom.** The bank lost 310 of a shop's sales, and was recovered. The shop then earned 5,000,000 and lost its folder. Its words found 7, and nothing warned. With 20 lost sales they found it all.

**Cause.** A restore walks each keyset's counters (NUT-13), and stops at a long run of unsigned ones. The loss made such a run, and the wallet carried on beyond it.

**Fix.** `/v1/keysets` has the bank's generation. When that rises, a wallet asks which of its latest counters are still signed, and its swaps wait for the answer. If the hole is
longer than a restore crosses, it carries on from counter generation × 2^40, and swaps the coins that it made behind the hole. A restore walks from each such floor.

| Option | Verdict |
|---|---|
| Open a new keyset at each loss. | It was built, and [caused worse bugs](../no-new-keyset-at-a-loss.md). |
| Ask now and then whether the latest counters are signed. | It shows the bank which outputs are one wallet's, for ever and with no cause. |
| Sign new outputs inside the hole, which would help stock restores too. | The lost outputs' coins are still good, and a counter that is used again makes a second coin with the same serial. |
| Go to the floor at every recovery, without asking. | Simpler, but after a recovery that lost nothing no other wallet could restore the words. |
| Floors 2^24 apart | A shop that makes 1,500 sales a second uses that many counters in about an hour. |
| Also swap the coins whose outputs were lost. | The books may hold such a swap for as long as the accepted loss is too small, and every command would wait for it. |

**Cost.** After a recovery each wallet asks once about some 600 outputs, and a server about 6,000. A restore takes one more walk in each keyset for each generation.

**What is left.** Stock wallets know no generations, so their own words have the same hole. `tallow rotate seed` after the recovery gives them a keyset without one, and
`tallow wallet restore --gap` crosses it. At its first run after the upgrade a wallet looks back 30,000 counters, so an older hole needs `--gap` too. A recovery whose number is
no higher than one that the wallet has met is not noticed. That takes a restore from disks and an archive that both predate an earlier recovery, and its fix belongs in `recover`, which chooses the number.
The words also miss the lost outputs' own coins until they are spent. `the_words_find_the_coins_whose_outputs_the_bank_has_lost` is expected to fail.

**An attempt at that.** No restore can find those coins, since the bank signs again only what it has on record. So the wallet must swap them, and we [built that](../../experiments/after-a-loss/README.md). The marked test passed.
On a real bank whose accepted loss was too small, the books held the swap, and a `receive` of other, good money then waited for its whole patience and exited with 4. Every affected wallet would do so at once, just after a disaster, so we did not keep it.
It needs a swap that no command waits for, and whose coins and counters hold up no other. The wallet has no such swap, and its way of noticing snapshots rests on that.

**Tests.** `the_words_find_what_was_earned_after_the_bank_lost_many_outputs` on a real bank, and the wallet's `losses.rs`.
