# doubt-1: a note could get 10001 although a copy of its swap had cleared

**Found by** a tester of plain faults (a model), by reading. It was reproduced on the signer's rig, and not on real processes.

**How it showed.** A signer doubted a swap once, here because it had not heard of the note's key, and read again. A copy then cleared, and the key was replaced, before that read's answer came. The signer checked
the note under the new keys and refused it. `tallow issue` would forget money that it had made.

**Cause.** A task starts again only once to be sure of a refusal. Every other ground that can arise later has its own position, at which the inputs are read again. A replaced key had none.

**Fix.** It has one now: that of the view. To demand such a read before every check of a note would be simpler, but the view moves each second, so slow stores would starve good notes.

**Cost.** At most one more read for a note that is refused.

**Test.** `a_note_is_not_refused_if_a_copy_cleared_just_before_its_key_was_replaced`, which failed first.
