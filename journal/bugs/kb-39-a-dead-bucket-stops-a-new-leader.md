# kb-39: with a dead bucket, a new leader clears nothing (open)

- **Found by** a reader (a model) of what the manual of 0.5.0 admits.
- **How it shows.** Under `at_risk = N`, payments stop at a change of leader even below N, and the limit cannot be lifted. With any archive, the core system waits.
- **Why the last two cannot be fixed.** The archive's last object promises N to any restore, and only a later object can take that back. A payout that the core system has seen and the archive lacks would be paid twice after a restore.
- **Why the first is open.** A new leader must archive one entry first, or one backup could be started again and again, and spend N each time (`one_backup_of_every_disk_cannot_be_started_twice`).
  A leader that has followed the last one without a restart could perhaps inherit the rest of N. That was not tried: it costs no money to wait, and an error there would.
- **Test.** `a_new_leader_clears_up_to_the_limit_while_the_bucket_is_down`, which is expected to fail.
