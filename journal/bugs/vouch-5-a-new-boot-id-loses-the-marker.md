# vouch-5: a container that gets a new boot id at each start loses its marker

**Found by** a tester of [the hold](../vouching.md) (a model). **It is a limit,** which [the manual](../../docs/recovery-rules.md#after-a-long-outage) states.

**How it showed.** All three sequencers were restarted with their memory folders kept, and another file bound over the boot id. Each logged "the memory folder is
a copy", and the bank was held, where the manual said that no answer is needed. The tester believes that systemd-nspawn and LXC do this, but ran neither.

**Cause.** `origin` names the boot id, since a tmpfs gives out the same inode numbers again after a reboot.

**Not fixed.** It errs on the safe side, and without the boot id a copy that is put back after a reboot could pass. The manual now states the case.

**What failed.** We gave `origin` a second name that outlasts a new boot id: the random id of its tmpfs, with the file's time of birth and its inode number. No copy has that name, and the
restart needed no answer. But a reboot is also how an operator ends a marker after a restore, and to such a container the two are the same event. So a restore
[went unnoticed](bolt-4-a-rebooted-container-still-vouched.md), and we undid the change. A fix needs another act that ends a marker, and must stay safe for an operator who only reboots.

**Test.** `a_reboot_ends_a_marker_though_the_machine_keeps_its_hosts_folder`. It keeps the very files, and changes only the boot id that they name.
