# proof-2: a dry run took the operator's word for a silent log

- **Found by** a tester of [the proof](../what-proves-nothing-lost.md) (a model), on real processes. It was there before, too.
- **How it showed.** The bank was held with one empty log, and then the sequencer that alone had a spend failed. `recover --disks-are-current --dry-run` said "Nothing is lost". The real run refused.
- **Cause.** The plan for ending a hold dropped the doubt of silence, since a hold shows that every voter has reported. But the command had not heard that report, and silence was the only doubt stated.
- **Fix.** That plan needs the proof as any other does.
- **Cost.** None.
- **Test.** `the_word_makes_up_for_no_silent_voter_beside_an_empty_log`.
