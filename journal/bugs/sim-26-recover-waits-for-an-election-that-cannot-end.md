# sim-26: `recover` waits for an election that cannot end

- **Found by** the simulator, with `--disaster three-old-disks`, at 509cef29.
- **How it showed.** The logs went back during a sequencer's replacement. After `recover --disks-are-current`, one more disk was emptied. All four sequencers then stayed "catching up", and the command waited for a leader
  until the run ended, a minute later. No answer was wrong.
- **Seen again** in the plain seed 10000493 at 360dbfc0, going by its trace: two logs went back as the third was getting its vote again, and the same wait followed. There no disk was harmed while the command ran.
- **Cause.** The command waited out an election unless some sequencer named a stoppage. Here only a sequencer that had not applied its own promotion had the whole log, and the voters were below their floors. So nobody could stand.
  That read "catching up", as a [slow election](slow-resume-1-a-slow-election-became-a-recovery.md) does.
- **Fix.** Each sequencer says whether it needs a leader before it can stand. If all do, the command stops waiting after 10 s, and begins a generation.
- **Cost.** One byte in a status.
- **Test.** `recover_waits_for_no_election_in_which_nobody_can_stand`. It replaces the seed, which other changes had redrawn.
