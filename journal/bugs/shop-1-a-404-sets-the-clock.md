# shop-1: a proxy's 404 made a wallet go by its own clock

**Found by** a tester of a shop's day (a model). Release 0.3.0 has it too.

**How it showed.** A proxy gave 404 to everything for a second. A payer whose clock was slow made a lock that had already ended, and one whose clock was fast took back every fresh token.

**Cause.** A 404 for `/v1/time` was read as "this mint has no clock", from whatever server, and whatever the bank had said before.

**Fix.** The wallet remembers that its bank has a clock, from any reading or from a list of keysets with `marks`. A 404 is then no answer. At other mints it counts only after a list has come, and from a
gateway that shows the pinned key.

**Cost.** Two more requests for each command at a mint with no clock.

**Test.** The wallet no longer has a clock of its own. `neither_an_empty_object_nor_code_10000_answers_a_sound_call` shows that a 404 for the time is no answer.
