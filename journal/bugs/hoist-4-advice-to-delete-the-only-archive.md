# hoist-4: a warning said to delete the bank's only archive

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** Give the S3 server a new name, take the old one away, and run `bundles --without archive`. It said to delete the earlier archive, which is the same bucket. A restore through the new name said so too.
- **Cause.** Two names count as two archives. With the old one out of reach, no command can tell that they are one.
- **Fix.** The warning says to delete only a separate copy.
- **Cost.** None.
- **Test.** `giving_up_one_name_of_an_archive_does_not_advise_deleting_it`. The script was run with a pause after the name is taken away. Without one, `bundles` once found a leader that then stopped, and asked to be run again.
