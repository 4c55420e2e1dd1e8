# treasury-1: a stopped bank is deaf to the treasury's mark if its key was ever rotated

**Found by** a tester of the treasury (a model).

**How it showed.** After a restore, the core system showed its mark and got no answer. `recover` then said "Nothing is lost". One coin was paid out twice,
and another customer never.

**Cause.** The code took a mark for a privileged change of state, and checked the caller's key first. A signer that restarts in a stopped bank has only the
first view, so the present key failed. After any earlier recovery that view is also of the wrong generation, and the call was turned away at the door.

**Fix.** A mark is evidence because the bank signed it, and the key that checks that is in the first view. The order is now: check the bank's signature,
keep the mark, pass a barrier that carries it, and only then check the treasury's key, which guards the new mark alone. The call needs no current view.

The same change gave each shown mark a source of its own (treasury-4, fork-5). The proposal was a set in memory. We kept them in the signer's file, under
sixteen ids that no member can have, because a mark that is shown while every sequencer is down must survive the signer's restart. The format is unchanged.

The new mark is now the barrier's own. It was the greatest that the signer held, which could be another caller's unconfirmed one. A mark of a rival
generation was ignored and answered with 200, so the evidence was overwritten. It is now refused by name, once the leader has confirmed our generation.

**Cost.** Whoever holds a mark can make a restored bank stop, without the treasury's key. That is what a mark is for. While sixteen different marks await a
leader, one more gets a 503.

**Left.** A mark that turns up only after a recovery counts as met, even if that recovery said that nothing was lost.

**Tests.** `a_signer_that_starts_in_a_stopped_bank_keeps_the_mark_whatever_key_or_generation_its_first_view_has` and
`a_mark_of_a_history_that_no_recovery_met_is_refused_by_name`. Both failed before.
