# bolt-4: a container that was rebooted after a restore still vouched for the bank

**Found by** a tester of recent fixes (a model). No release had it.

**How it showed.** Each machine got a new boot id at each start, and kept its host's memory folder. Two were backed up, the third went down, and 20 spends were confirmed. The two were
restored and the third was rebooted, as the manual says. The bank elected it with no operator, and all 20 coins cleared again.

**Cause.** Our fix of [vouch-5](vouch-5-a-new-boot-id-loses-the-marker.md) made a marker outlast a new boot id. We had asked only whether a copy could pass, and forgot that the manual relies on a
reboot to end a genuine marker.

**Fix.** That change is undone. A stop that needs an operator is better than a silent double spend.

A container that shares its host's boot id never lost its marker by a restart. The manual now says that its machine is the host.

**Cost.** vouch-5 is open again.

**Test.** `a_reboot_ends_a_marker_though_the_machine_keeps_its_hosts_folder`, in `crates/tallow/src/node/marker.rs`.
