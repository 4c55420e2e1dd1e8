# field-15: copying a Python wallet frees it

**Found by** a tester who tried cases from public reports (a model), on the packages of 0.7.0.

**How it showed.** After `dataclasses.asdict` on an object that held a wallet, the process crashed or hung, or the wallet became the next one that was opened.

**Cause.** UniFFI's class holds a bare pointer, and frees it when it is dropped. Python's default copy duplicates the pointer.

**Fix.** The wheel has a small module of its own around the generated one, which makes copying and pickling raise `TypeError`. A copy could have returned the same wallet instead, but whoever makes a deep copy expects that paying from it changes nothing.

**Cost.** Code that copies an object with a wallet in it now fails at once.

**Test.** `test_a_wallet_refuses_to_be_copied_since_the_copy_would_free_it`.
