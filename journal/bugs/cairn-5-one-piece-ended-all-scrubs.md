# cairn-5: one unreadable piece ended all scrubbing

- **Found by** a tester (a model), who made one copy of a piece unreadable, and later deleted objects of the log.
- **How it showed.** No scrub found the gap, and a restore freed 8 of 10 spent coins.
- **Cause.** A scrub tried an unreadable object again for ever, and no other began until it had ended.
- **Fix.** A scrub leaves the note *worn*, and goes on. The stores then replace the object, and the alarm ends by itself. The code that put steps off is deleted. See [the rule](../names-and-bad-objects.md).
- **Tests.** `a_scrub_finds_damage_on_either_side_of_an_object_that_it_cannot_read`, and `what_a_restore_would_wait_for_makes_a_new_base_due`.
- **A changed test.** `an_object_that_the_bucket_fails_to_read_is_never_damage` demanded that the scrub never end and leave no note, which is this bug. It now demands that 50 scrubs end, find no flaw, and leave the archive complete.
