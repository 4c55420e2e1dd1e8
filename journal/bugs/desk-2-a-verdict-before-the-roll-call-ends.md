# desk-2: just after a power cut, `recover --disks-are-current` states an unknown loss

- **Found by** a tester of the operator's manual (a model), on real processes.
- **How it showed.** With one store down, the command advised `--accept-loss`. Five seconds later it said "Nothing is lost".
- **Cause.** The roll call waits 5 s for a silent store, and only then is the bank held. `recover` decided after 3 s, and disregards silence only in a hold.
- **Fix.** With that option, it waits up to 15 s while a sequencer is waiting only for stores and signers.
- **Cost.** If two stores of a range are down, the roll call never ends, and the verdict comes 12 s later than it did.
- **Test.** `the_word_waits_for_a_roll_call_that_lacks_a_store`.
