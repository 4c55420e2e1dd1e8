# porter-3: `receive` gave 4 and then 5, so a paid sale was never shipped

**Fixed.** Found by a tester (a model), who failed each of the command's writes and syncs in turn.

**How it showed.** Without `--order`, `receive` printed "cleared", and exited with 4 since its last sync had failed. The repeat said that the token had been received before.

**Cause.** After it has printed its result, the command notes that it has. A note whose sync fails may be saved all the same.

**Fix.** The result stands, with a warning. If the note was not saved, a second showing of the token must not count as new, so the command also removes the folder's stamps. The folder then passes for a copy, which says `untraced` of such a token.
If even that fails, the status is still 4.

**Cost.** The next command scans, as after a backup is put back.

**Test.** `a_report_that_cannot_be_noted_stands_and_leaves_a_folder_that_doubts_itself`.
