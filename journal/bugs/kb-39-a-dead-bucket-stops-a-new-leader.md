# kb-39: with a dead bucket, a new leader cleared nothing

- **Found by** a reader (a model) of what the manual of 0.5.0 admits.
- **How it shows.** Under `at_risk = N`, payments stop at a change of leader even below N, and the limit cannot be lifted. With any archive, the core system waits.
- **Why the last two cannot be fixed.** The archive's last object promises N to any restore, and only a later object can take that back. A payout that the core system has seen and the archive lacks would be paid twice after a restore.
- **Cause of the first.** A new leader had to archive one entry first, or one backup could be started again and again, and spend N each time (`one_backup_of_every_disk_cannot_be_started_twice`).
- **Fix.** A leader's hellos say where its own writes have brought the archive. A process that sees that end pass all that the leader's log held at their first hello keeps it in memory, and counts from there if it is elected. A process that starts from a backup has seen nothing, so each start still needs a new object.
- **A trap.** The limit may go from N to 0 and back to N, with the last change not archived. That entry looks allowed by the inherited end, while the archive says 0. So nothing is inherited while a change is uncommitted.
  No test fails without that rule: the entry that names the operator comes first, and waits under the limit of 0. The rule is for when that entry was committed alone.
- **A wrong first rule.** At first any advance of the end counted. But a slow bucket has an object long before its writer hears so, and a follower that started in between inherited it (`217 --at-risk --disaster region-lost`, shortly before 25c019b1; `NotSaved`).
  The bound of N held in that run. An entry that was appended after the first hello cannot be in an older object, so the rule now asks for one.
- **Cost.** An image of a follower's memory holds what it has witnessed, as seed 5 of `--at-risk --disaster resumed-process` showed. So it can clear up to N when it is resumed, as [an image of the leader](kb-10-a-replaced-region-clears-briefly.md) always could.
- **Not chosen.** A follower's own look at the bucket. It is up to 10 s old, which is more than N for a busy bank, and does not show when its object was written.
- **What cannot be fixed.** A process that has started since the last object cannot tell its first start from the tenth start of one backup, so it must write first. The same holds for a leader that dies within a second of setting the limit.
- **Tests.** `a_new_leader_clears_up_to_the_limit_while_the_bucket_is_down`, `a_process_inherits_no_object_from_before_its_start`, `a_process_witnesses_no_object_whose_write_may_have_been_under_way_at_its_start`, `an_heir_does_not_commit_the_return_to_the_limit_that_it_inherits`. In the simulator, a leader counted on another's object in 71 of 150 seeds of `--at-risk`.
