# log-7: the one zone that came back answered no retry, if its sequencer had been a little behind

**Found by** a tester of the log (a model).

**How it showed.** A sequencer missed one commit, every node was killed, and only its zone came back. Retries and "spent" got 503 for as long as the others stayed down.

**Cause.** A signer takes a view only from a sequencer whose log holds every mark that the signer has seen, so that it never follows a history that has gone back. After a
restart it then had only the bank's first view, though a retry needs just the keys and the stores' places.

**The signer.** Until a reliable sequencer answers, a signer *borrows* the view of an unreliable one of its own generation. It cannot tell one that lags from one of a lost history,
so nothing lasting rests on that view:

- It finds no leader by it, so it can neither claim nor confirm an absence, and it changes neither its members nor its marks.
- It publishes no catalogue from it, since a gateway never goes back to an older one. So `/v1/keysets` still waits, at a gateway that has restarted too.
- The first reliable answer replaces it even if that is older. The tasks and the keyring go with it, since the two may give one epoch different keys.

Simply accepting the view would have been shorter. But a signer keeps the view with the highest version, so that of a lost history could have stayed.

**The store.** With this the report's script still failed, for a second cause that the report had not seen. In its young bank the first view was enough. Its store had been killed with the record only in memory, and
a sequencer feeds no store whose mark it lacks (`Stream::admit`, in `sequencer/src/feed.rs`). A sequencer that has no leader now feeds such a store if its log ends below
that mark, in the same term or an earlier one. In the same term the log is a prefix of the store's history. In an earlier one it may be a fork, if two disks have gone back. But its entries
are committed ones, the store keeps the higher mark that stops the bank, and a fence already lets the same entries through.

**Still open.** The gateway lists no keysets, for the reason above. The fix to try is a catalogue that is marked as borrowed, and that any other replaces. And a log's disk
learns of a commit only with its next write, so the spends of the last write still get a 503. The test first missed that, and failed whenever its spend was the last entry. It now has two more follow.

**Cost.** While it borrows, each of a signer's polls is answered with a whole view.

**Tests.** `a_signer_that_starts_beside_a_lagging_sequencer_answers_what_needs_no_leader` and the one after it, in `crates/signer/tests/machine/outages.rs`.
`crates/tallow/tests/operating/lone_zone.rs` has both halves on real processes, and the keysets as an expected failure.
