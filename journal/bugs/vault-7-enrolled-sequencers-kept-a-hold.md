# vault-7: sequencers that were only enrolled kept a hold from ending

- **Found by** a tester of the operator's tools (a model), on real processes.
- **How it showed.** The power failed while `apply` waited for new machines in two zones. Every voter came back, but `recover --disks-are-current` refused until the new ones ran.
- **Cause.** No generation may begin while silent sequencers could be a quorum. That check also stopped the plan by which the word is judged, though the word begins none.
- **Fix.** The word is judged without that check. A sequencer is held only once every voter has reported, and if their disks are current they know who votes.
- **Cost.** None. A recovery with no such word still waits for them.
- **Test.** `the_word_ends_a_hold_though_sequencers_that_were_only_enrolled_are_silent`.
