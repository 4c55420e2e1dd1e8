# log-7: the one zone that came back answered no retry, if its sequencer had been a little behind

**Found by** a tester of the log (a model).

**How it showed.** A sequencer missed one commit, every node was killed, and only its zone came back. Retries and "spent" got 503 for as long as the others stayed down.

**Cause.** A signer takes a view only from a sequencer whose log holds every mark that the signer has seen, so that it never follows a history that has gone back. After a
restart it then had only the bank's first view, though a retry needs just the keys and the stores' places.

**The signer.** Until a reliable sequencer answers, a signer *borrows* the view of an unreliable one of its own generation. It cannot tell one that lags from one of a lost history,
so nothing lasting rests on that view:

- It finds no leader by it, so it can neither claim nor confirm an absence, and it changes neither its members nor its marks.
- It publishes no lasting catalogue from it, since a gateway never goes back to an older one.
- The first reliable answer replaces it even if that is older. The tasks and the keyring go with it, since the two may give one epoch different keys.

Simply accepting the view would have been shorter. But a signer keeps the view with the highest version, so that of a lost history could have stayed.

**The store.** With this the report's script still failed, for a second cause that the report had not seen. In its young bank the first view was enough. Its store had been killed with the record only in memory, and
a sequencer feeds no store whose mark it lacks (`Stream::admit`, in `sequencer/src/feed.rs`). A sequencer that has no leader now feeds such a store if its log ends below
that mark, in the same term or an earlier one. In the same term the log is a prefix of the store's history. In an earlier one it may be a fork, if two disks have gone back. But its entries
are committed ones, the store keeps the higher mark that stops the bank, and a fence already lets the same entries through.

**The keysets.** A signer lends the catalogue of such a view to a gateway that has none, marked as borrowed. The gateway never calls it current, and learns no members from it. It drops it at the first
word of a ready signer or of any other catalogue, before it compares editions, so one of a lost history cannot stay.

**The log's last write.** A log's disk learns of a commit only with its next write. A sequencer without a leader now feeds a store as far as the store's own mark, if its log has that very entry: the mark says that it committed.

**What still gets a 503, and must.** A spend that is not in the zone at all. And one in the last write of a log that ends *below* the store's mark, so that no hash can be compared. An equal term nearly
shows that this write committed. But a leader that was resumed from an image writes its term twice, and a retry would then be signed for a claim that never committed. The list of promises now says so.

**Why no fix exists (kb-35).** Take a follower that syncs a claim, and is cut off before it hears more. In one history the leader syncs it too, and the client is told. In another the leader dies before its own
sync, the other two go on without the claim, and its coin can pay somebody else. The follower's zone has heard the same in both, so it answers a retry the same in both. Signatures would make money from nothing in
the second, and a refusal would burn the outputs in the first. That leaves a 503.

A leader could hold its verdict until two zones knew of the commit, for a second sync in every payment. The third zone would still lack the spend, and only waiting for all three mends that, which would stop the bank with any zone.

**Cost.** While it borrows, each of a signer's polls is answered with a whole view.

**Tests.** `a_signer_that_starts_beside_a_lagging_sequencer_answers_what_needs_no_leader` and the one after it, in `crates/roles/signer/tests/machine/outages.rs`.
`crates/tallow/tests/operating/lone_zone.rs` has the signer, the store and the keysets on real processes. Also `borrowed_keysets_are_listed_as_not_current_and_give_way_to_any_others`
and `a_lone_sequencer_feeds_its_tail_as_far_as_the_store_has_seen_it_committed`.

`crates/roles/sequencer/tests/group/feed.rs` plays both histories. `a_lone_sequencer_withholds_a_lost_claim_and_has_heard_just_what_it_would_of_a_confirmed_one` shows that the
follower's messages are equal in the two, and that the lost claim is withheld. What is left is kb-35, which has no fix, and `a_lone_sequencer_feeds_a_confirmed_claim_that_it_has_synced` is expected to fail.

## An attempt to beat this proof

A model that did not write the proof tried to beat it, for kb-35.

- **Count the follower's own copy and the leader's as a majority.** The leader sends an entry before it has synced it. If it sent only synced entries, the follower would know of two copies, but an entry of an earlier term can still be overwritten,
  and a zone that missed the entry would still lack it.

**Verdict:** it stands. A 503 is no wrong answer.
