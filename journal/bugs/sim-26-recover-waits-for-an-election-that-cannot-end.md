# sim-26: `recover` waits for an election that cannot end (open)

- **Found by** the simulator, with `--disaster three-old-disks`, at 509cef29.
- **How it showed.** The logs went back during a sequencer's replacement. After `recover --disks-are-current`, one more disk was emptied. All four sequencers then stayed "catching up", and the command waited for a leader
  until the run ended, a minute later. No answer was wrong.
- **Seen again** in the plain seed 10000493 at 360dbfc0, going by its trace: two logs went back as the third was getting its vote again, and the same wait followed. There no disk was harmed while the command ran.
- **Cause.** The command waits out an election unless some sequencer names a stoppage, and none does here. By reading, it gives up after 160 s, and another run then begins a generation.
- **Not fixed.** This is the third state that passes for a slow election, after those of [sim-1497](sim-1497-a-held-bank-passed-for-a-slow-election.md) and [sim-9101988](sim-9101988-a-fork-that-nobody-named.md). Sequencers that are all catching up
  are also what a slow election looks like, so to give up on them would undo the fix of [slow-resume-1](slow-resume-1-a-slow-election-became-a-recovery.md). Nothing else was tried.
- **Test.** `recover_waits_for_no_election_that_a_disk_lost_in_mid_replacement_rules_out` replays the seed, and is expected to fail.
