# final-3: a scratch marker takes the last room on a full tmpfs, and stops every later start

**Found by** a tester of the fixes (a model), before any release had it.

**How it showed.** With the markers' tmpfs full, a sequencer started once. After `kill -9` it died at every start with "No space left on device".

**Cause.** The fix of [vouch-4](vouch-4-a-full-tmpfs-stops-a-restart.md) fell back to a marker in a temporary folder. That took the room which
deleting the real one had freed, and a kill left it there.

**Fix.** The fallback is deleted. Nothing could ever read that marker, so the sequencer now runs with none. It does the same if there is no room for
the folder, or for a first marker, whose page it takes before it relies on it. A marker that is deleted under a running sequencer is replaced only once
the new one is written.

**Cost.** The next start of such a sequencer is like one after a reboot, as it was.

**Also: the markers of `tallow dev`.** It erased them when it stopped. Since [the hold](../vouching.md), a script that then started the nodes itself
found the bank held, though nothing had rebooted. And a `dev` that was killed left them for ever. It now erases them when it starts, together with those
of banks whose folders are gone. Keeping them across its own starts was turned down: a dev folder that is put back on purpose would then stop with
"history lost".

**Tests.** `a_start_that_does_without_a_marker_takes_no_room`, `a_sequencer_with_no_room_for_a_marker_runs_and_keeps_no_trust` and
`markers_outlast_dev_but_not_its_folder`. The tester's script mounts a real tmpfs, which the suite does not.
