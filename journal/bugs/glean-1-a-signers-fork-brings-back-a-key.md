# glean-1: a recovery brought back a replaced treasury key, from a signer on the other fork

- **Found by** a tester of the new recovery (a model), on real processes. The fix of desk-1 caused it, and its journal had named the gap without weighing it.
- **How it showed.** The kept history had rotated the key. Signers ran on another fork, in a higher term and with a later view. After `recover` the old key issued money, and the new one was refused.
- **Cause.** A mark of a higher term was taken to show that the signer had seen the kept history's last change.
- **Fix.** A signer remembers which lists of keys it has seen replaced, and its keys count only if the kept history's list is among them. The rest of its view can only add: a freeze, epochs that follow on, and removals.
- **Cost.** A signer that restarted after a lost rotation knows only the bank's first keys as replaced, so a second rotation that only it knows of is not kept. `recover` says to run it again.
- **Test.** `a_fork_that_never_saw_the_new_key_does_not_bring_back_the_old`.
