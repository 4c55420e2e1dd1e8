# vouch-5: a container that gets a new boot id at each start loses its marker

**Found by** a tester of [the hold](../vouching.md) (a model).

**How it showed.** All three sequencers were restarted with their memory folders kept, and another file bound over the boot id. Each logged "the memory folder is
a copy", and the bank was held, where the manual said that no answer is needed. The tester believes that systemd-nspawn and LXC do this, but ran neither.

**Cause.** `origin` names the boot id, since a tmpfs gives out the same inode numbers again after a reboot.

**Fix.** `origin` has a second name for itself, and either will do. It is the id of the tmpfs, which the kernel draws at random for each mount, with the file's time of birth and its inode
number. A container that keeps its host's folder changes none of the three. A copy is born anew, and after a reboot it is also on another tmpfs.

The time of birth alone would nearly do, but a machine without a clock of its own can boot into the same instant twice. The id alone would rest on every imitation of Linux drawing it at random.
Before Linux 5.18 there is no time of birth, so only the boot id counts, as it did.

**Cost.** Such a container is now like any other machine in [one more way](fork-known-3-a-copied-marker-vouches.md): a copy that is written over the very files that it came from, with no start between, is believed.
A new boot id used to expose that by chance.

**Tests.** In `crates/tallow/src/node/marker.rs`, `a_marker_outlasts_a_new_boot_id_of_its_container` keeps the very files, and changes only the boot id that they name.
`an_origin_of_another_boot_must_name_this_tmpfs_this_birth_and_this_inode` changes each of the three in turn. We have run neither systemd-nspawn nor LXC.
