# sim-8003281: a held bank took the operator's word, and stayed stopped

- **Found by** the simulator, with `--disaster running-image`. It needs no copy of a machine, and is not crate-2.
- **How it showed.** `recover --disks-are-current` reached two held sequencers, and no leader ever came.
- **Cause.** The third had joined while a voucher ran, and was catching up to that one's log when it went back to an old disk. Only the third had reached the newest
  change of voters, so only its word could count. But it was not held, so it was given none. Nor did its floor fall, since nothing vouched.
- **Fix.** A sequencer that is catching up waits again if nothing vouches and no reported log reaches its floor. It is then held like the others.
- **Turned down.** Lowering the floor with no voucher. The entries that have gone may have been committed, and nobody would be asked.
- **Cost.** None: nobody could be elected in that state.
- **Test.** `a_word_ends_the_hold_though_a_sequencer_had_joined_under_a_voucher_that_is_gone`.
