# treasury-2: a bank that is restored to before a rotation of the treasury's key ignores the mark

**Found by** a tester of the treasury (a model).

**How it showed.** Every command got "bad credentials", and the bank went on paying out coins that were spent after the backup.

**Cause.** The signer threw the mark away with the caller. `CoreSystem::mark` then turned the 403 into "cleared, no new mark", and the command did its work.

**Fix.** That of [treasury-1](treasury-1-a-stopped-bank-is-deaf-to-the-mark.md) in the signer. `CoreSystem::mark` now gives a mark or no answer.

**Cost.** A command with a replaced key exits with 4 even for a deposit that is recorded, where it gave 0. Over HTTP that is still a 200.

**Test.** `a_caller_without_the_present_key_has_its_mark_heard_and_gets_no_new_one`, which failed before.
