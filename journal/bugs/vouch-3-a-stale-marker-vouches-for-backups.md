# vouch-3: a sequencer that was down since before the backups vouches for them

**Found by** a tester of [the hold](../vouching.md) (a model).

**How it showed.** One machine's nodes were stopped, and the machine stayed up. The others demoted it, were backed up, and cleared ten coins. All three were
restored, and the other two rebooted. The bank started unaided, and all ten cleared again. The manual said that it stays stopped.

**Cause.** Joining counted any present sequencer that vouched, however old its marker. So did `recover`, which also counted stores that had
heard a leader at any time since they started.

**Fix.** One function, `vouchers`, says whose word counts, for sequencers and for `recover`. A voucher must be a voter in the newest membership that is
reported, and its log must reach that change. The first half was the tester's idea. It is not enough alone, since a recovery gives a silent zone its vote
back, and a backup is likely just then. The second is not enough either, since a learner that dies holds the newest change for ever.

`recover` also counts no sequencer or store that is over a minute of log time behind the chosen history. That covers stores that hung, and a stale
sequencer beside two empty logs, where no membership shows anything.

**Turned down.** Log time alone, for joining too. It can be set back, and a report would need the time at the end of its log, not at its last commit.

**Cost.** If one zone has been down for over a minute and the other two machines reboot at once, the bank is held. The test of log-6 demanded the
opposite for a stop of 100 s, and now demands the hold there: every disk and marker is the same in the two cases. Its 0 and 40 s are unchanged.
`an_old_disk_from_before_the_demotion_makes_no_quorum_with_the_demoted` ends in that case too, and gained the operator's word.

**What is left.** Backups from before the sequencer lost its vote. That is, to every node, log-6's case of 40 s, in which the bank must go on.

**Tests.** `a_sequencer_that_was_down_since_before_the_backups_does_not_vouch_for_them` and `a_sequencer_that_missed_a_recovery_does_not_vouch_for_later_backups`,
and for `recover`, `a_sequencer_that_the_bank_went_on_without_is_no_witness` and `stores_that_hung_since_before_the_backups_are_no_witnesses`.

**Later.** No store or signer is a witness any more. [Only logs prove](../what-proves-nothing-lost.md) that nothing is lost, and `only_two_current_logs_show_that_nothing_is_lost` replaces the unit tests of `recover` above.
