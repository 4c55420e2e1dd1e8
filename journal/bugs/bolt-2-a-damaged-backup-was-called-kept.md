# bolt-2: `recover` said of a damaged backup that its records were kept

- **Found by** a tester of the fixes of recovery (a model), on real processes. The fix of [heir-2](heir-2-a-remembered-removal-shuts-out-the-backup.md) caused it.
- **How it showed.** A copy that lacked a run, or had a wrong bit, was reported like a whole one, and its store was no longer named as missed. A backup on a read-only mount was refused.
- **Cause.** The report asked only whether a lot was made, and damage was met only during the gleaning. Files were opened for writing.
- **Fix.** The command reads all of a backup first, and opens it for reading only. A damaged one still gives what it has, but is named, and counts as missed, so its value must be accepted.
- **Cost.** Each run, a dry one too, reads every backup once more.
- **Tests.** `a_backup_shows_its_damage_and_gives_the_rest` and `the_backup_of_a_replaced_store_is_used_though_a_log_remembers_its_removal`.
