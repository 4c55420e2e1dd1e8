# tomb-1, tomb-7: a lot counted as taken after its records were gone, or for more than it had

**Found by** a tester of the stores (a model).

**How it showed.** `recover` exited with 0, and spent coins then read `UNSPENT` everywhere. In tomb-1 a bit flipped in a run that the
source had just pooled. In tomb-7 a donor finished a repair after it had been read.

**Cause.** The plan is made anew from the present, while the list of lots that were taken describes the past. A source deleted all
damage in its orphans when the generation began, however new. And the plan credited a lot with its donor's present completeness.

**Fix.**

- Taking a lot replaces the damage that was known when it began. So any damage in its slots afterwards is newer, and the source
  forgets the lot.
- A source gives up damage when it is sealed, in the same checkpoint. The command sees one more answer after that, so it sees any lot
  that was forgotten. Later damage stays, and its slots answer nothing until another recovery.
- A lot names the slots for which its donor is counted on. The donor gives nothing while it holds less, and a donor that comes to hold
  more is read again. One that comes to hold less is not, or each bad block would restart the lot.

Watching for a change in the set of damaged slots would not do: it misses a second bad run in slots that are damaged already.

**Cost.** New fields in `Lot`, `Fetch` and `Seal`. Damage during a recovery has its lots read again.

**Tests.** `a_source_takes_a_lot_again_if_what_it_pooled_is_damaged`, `damage_after_the_seal_is_not_taken_for_part_of_the_loss`,
`an_input_copy_that_is_repaired_after_it_was_read_is_read_again`, `an_input_copy_gives_nothing_while_it_lacks_what_it_is_counted_on_for`.
