# lever-5: with an old plan, a command did not wait for the archive

**Found by** a tester of the operator's tools (a model).

**How it showed.** With a `bank.toml` from before the archive, and the bucket down, `rotate treasury` exited with 0. A restore then revived the old
key.

**Cause.** Commands waited only if their own plan had an archive.

**Fix.** They always ask the log.

**Cost.** One more question to the leader.

**Test.** `a_folder_from_before_the_archive_waits_for_it_too`
