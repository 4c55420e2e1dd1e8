# field-18: after a Node app crashes, putting back a sound backup ruins it, and a new backup is torn

**Found by** a tester who tried cases from public reports (a model), on the packages of 0.7.0.

**How it showed.** After a kill during a write, a backup that was put back gave `storage_damaged` in 43 cases of 43. A copy of the file was wrong or damaged in 38.

**Cause.** After a crash, a SQLite database is its file and its journal. SQLite plays the journal into whichever file has that name.

**Fix.** The file is a log to which writes only append, and has no journal. [The Node wallet's file](../node-wallet-file.md) has the options and the numbers, also of a first fix that copied the whole file for each write.

**Cost.** The format is new, and a compaction needs room for a copy. The file cannot be a mount point of its own. A journal that 0.7.0 has left is still played, into whichever SQLite file is there.

**Test.** `a copy of the file is whole, whatever is written while it is made` fails without the fix. `after a crash in a write, a new backup and an old one are both sound` guards against what the new way could leave behind.
