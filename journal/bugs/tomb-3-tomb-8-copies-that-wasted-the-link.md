# tomb-3, tomb-8: copies that carried far more than was needed

**Found by** a tester of the stores (a model).

**How it showed.** In tomb-3 a store that had missed 20 records copied all of the bank's. In tomb-8 a refill over links of 1 Mbit/s took 5 MB of
the 27 that its peers sent.

**Cause.** A peer that has been refilled does not know the age of its records, and the fetcher chose peers without regard to that. And a chunk of at least
512 KiB was asked for again after 2 s, though it was on its way.

**Fix.** A store's status says up to where its records have no age, and a peer that can date what is wanted comes first. If both peers were
refilled, all is still copied. Chunks start at 32 KiB, and stay small enough to arrive in half the time-out. A chunk that comes twice lengthens the wait.

The first try lengthened the wait at each time-out. With a tenth of messages lost, a refill then stood still for so long that
`an_audit_does_not_spend_its_attempts_while_a_store_rebuilds` failed.

**Cost.** A field in a store's status, and one more round trip at the start of a copy.

**Tests.** `a_store_copies_what_it_missed_from_the_peer_that_was_not_refilled_meanwhile`, `a_narrow_link_carries_each_chunk_about_once`.
