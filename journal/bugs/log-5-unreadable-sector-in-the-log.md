# log-5: one unreadable sector kept a sequencer from starting

**Found by** a tester of the log (a model), who made reads of one sector fail, in the newest segment and in the spare.

**How it showed.** Every start ended with "Input/output error", and named no file. Garbage in the same sector was repaired.

**Cause.** Damage was defined as a bad checksum. A real disk more often refuses the read, and that error was passed up before any checksum was looked at. In an
old segment it cost the whole file, where garbage costs a frame.

**Fix.** `File::salvage` reads again by sectors, and leaves each bad one as zeros for the checksums to find. The disk says which errors are damage, so
that a lack of rights or descriptors stays fatal, and names the file. A file that cannot be opened for damage counts as unreadable.

Zeros alone would have been unsafe. A bad last frame is taken for a torn write, which nobody relied on, but an unreadable one may have been acknowledged.
Garbage cannot be told from a tear, and a read error can. So an unreadable sector in the last frame counts as lost entries. One where the next header would
be, or at the head of the spare, counts as entries lost without bound, unless the marker says how far the log reached.

**Cost.** One more sync at each start. Two sequencers that both reboot with such a sector stop the bank for `recover`, even if nothing was there.

**Tests.** `crates/roles/sequencer/tests/group/bad_sectors.rs`. `SimDisk` can now spoil a sector or an inode.
