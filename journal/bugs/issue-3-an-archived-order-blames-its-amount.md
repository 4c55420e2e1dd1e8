# issue-3: an archived order blamed its amount or key

**Found by** a tester of the commands (a model), on real processes. No release has it.

**How it showed.** A copy of `treasury/` without the order's record gave 3, rightly, and said that the order was for another amount or key. It was neither: its keyset was archived.

**Why it cannot print the token.** A token holds the bank's signatures. The bank keeps none, and signs again only for a spend that it has on record. Archiving drops that record, and keeps only the
order's name, which says nothing of amount or keyset. So the three causes look alike to the copy. The token's coins had expired by then anyway.

**Fix.** The message says what is known, that the order has been issued, and gives all three causes.

Reading the code showed a neighbour, which has no test. A run that was killed before its answer, and repeated after archival, sent a swap that the bank never answers. It now goes on as a copy does.

**Cost.** One more request when an unfinished order is taken up.

**Test.** `an_order_whose_keyset_is_archived_is_not_issued_again_and_says_why`.
