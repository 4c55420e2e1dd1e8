# ebb-11: a shop that loses its newer log file during a checkpoint drops confirmed sales in silence

**Found by** a tester of lost data (a model), on real processes of 0.7.0. It is the case that [kiosk-25](kiosk-25-a-damaged-folder-opens-in-silence.md) left open.

**How it showed.** A server was killed during a slow checkpoint, and its newer log file was emptied. Ten confirmed sales were gone, with no `restored` event and no scan.

**Cause.** The older file kept its end marker when the log turned over. A replay could not tell an emptied newer file from one that was not yet in use.

**Fix.** Turning over replaces that marker with an entry that says "continued", and syncs it. The log then has an end only if the newer file gives one.

**Cost.** No further sync. A kill just as the log turns over now causes a scan, as a kill during a commit already did. The wallet's database has version 8, since 0.7.0 cannot read the new entry.

**Test.** `the_loss_of_either_file_of_the_log_from_any_sector_on_is_noticed`.
