# proof-3: an earlier release's marker passed if it was copied back twice

- **Found by** a tester of the fix of [vault-3](vault-3-a-marker-without-an-origin.md) (a model), on real processes. It is what that fix left.
- **How it showed.** A restore of 0.3.0's data and memory folders ran `cp -r` twice, 2 s apart. Nothing held the bank, and spent coins cleared again.
- **Cause.** The second copy wrote the file in place, over a second after its birth, as a running release does.
- **Fix.** Such a marker's file must also be older than the log's last commit. The original was there while that was written, and a copy is made afterwards, however often it is written.
- **Cost.** An upgrade is held once if log time is still behind the last reboot.
- **Test.** `an_earlier_releases_marker_is_a_copy_if_its_file_is_younger_than_the_log`.
