# basket-1: after an accepted loss, a wallet's words miss what it earns afterwards

**Found by** a tester of the clients (a model).

**Symptom.** The bank lost 310 of a shop's sales, and was recovered. The shop then earned 5,000,000 and lost its folder. Its words found 7, and nothing warned. With 20 lost sales they found it all.

**Cause.** A restore walks each keyset's counters (NUT-13), and stops at a long run of unsigned ones. The loss made such a run, and the wallet carried on beyond it. Stock wallets do the same.

**Fix.** A recovery that may have lost a spend retires the active keyset, and opens another in its place, in the recovery's own entry. Counters start again there. No format changes.

| Option | Verdict |
|---|---|
| The wallet asks whether its latest counters are still signed. | It helps no stock wallet, and shows the bank which outputs are one wallet's. |
| Open a new keyset, but let the old one sign on. | A wallet looks at the list only after a 12002, so it would go on beyond the gap. |
| Replace the next keyset too. | The numbers of all later epochs would change. Coins of a keyset that only the lost history had opened would be stranded. |
| **Replace only the keyset that is active by the operator's clock.** | Chosen. A backup from before a turn of epochs is covered, and no clock can strand a coin or make it expire. |

The new keyset's number follows from the view, so a second restore of one backup opens the same one. It expires a second after the old one, since clients tell the newer of two keysets by that.

**Cost.** Such a recovery lists [more keysets](darn-1-a-restore-strands-the-keysets-of-forgotten-recoveries.md). The retry of a lost spend gets 12002, where it used to write its records again. A cdk wallet must make a swap before it can receive coins of the new keyset.

**Not covered.** A loss that no recovery notices opens no keyset. Nor is the right one replaced if the operator's clock is in the wrong epoch, if every view in reach is over four epochs old,
or if a backup is restored twice and nobody remembers the first time. `restore --gap` finds those coins, and `tallow rotate seed` ends the exposure.

**Tests.** `the_words_find_what_was_earned_after_the_bank_lost_many_outputs`, on real processes. It replaces a marked test of that name, whose stand-in for a bank has no recovery. Also `recover/plan/renewal.rs`.
The simulator's judge now allows a 12002 for a keyset that was so replaced. The tests' `verdict` goes on to the active keyset after a 12002, which would otherwise pass for the refusal of a spent coin.
