# relic-19: After a loss in one range, a retry gets 200 while its coins stay unspent, or 11003 for its own outputs

**Found by** a tester of recovery (a model). It is **open**, and is what is left of kb-22.

**How it showed.** Every log was lost, and one of two ranges went back to backups. The retry of a swap of 16 coins got 200, and five of them were still unspent. Twelve retries of one coin got 11003 for their own outputs.
All of those coins cleared again, within the accepted loss. A sale's name can be lost in the same way.

**Cause.** A retry is signed on one input's record, and writes none of the missing ones. An output's record does not name its spend.

**Why 11003 cannot be fixed from today's records.** Take a swap of coin A for output X, of which only X's record is left. Take another bank, in which coin B paid for X, and only X's record is left. The two hold the same bytes.
A swap of A for X must get 200 in the first, and 11003 in the second, where 200 would burn A. Telling them apart takes a tag of the spend in every output's record, which helps no record that is already written.

**Why the 200 is not mended.** The retry could claim its missing inputs. That was designed and not built, since the books may count them already or not at all, and nothing says which:

| The claim | What goes wrong |
|---|---|
| The inputs alone | Their value is booked as fees, and the keyset's balance falls twice. |
| With outputs that nobody can use | A retired keyset refuses those, and an empty one calls the claim an overdraft. A retry that gets 200 today would get 503 and raise an alarm. |
| Outside the totals | The next loss's bound, which is worked out from totals, would miss these records. |

Nor would it protect the bank: whoever wants the coins twice spends them before the retry.

**Test.** `a_retry_makes_a_torn_swap_whole` is expected to fail.
