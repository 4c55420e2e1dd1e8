# signer-4: sixteen marks that were shown in an outage shut out every later one

**Found by** a tester of the fixes to the signer and the treasury (a model).

**How it showed.** With the bank green again, `tallow treasury` gave 4 until some wallet asked for a status.

**Cause.** Only a barrier frees the places of shown marks, and a mark that found no place asked for none. This came with the fix of treasury-4.

**Fix.** It asks for one, so its retry finds room.

**Cost.** None.

**Test.** `marks_whose_callers_gave_up_in_an_outage_leave_room_after_it`, which failed before.
