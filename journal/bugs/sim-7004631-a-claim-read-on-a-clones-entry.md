# sim-7004631: a leader admitted a claim that was read at its clone's entry

- **Found by** the simulator, in the disaster `cloned-process`. It is a part of fork-known-3.
- **How it showed.** Two entries of one log spent one coin.
- **Cause.** A clone of the leader wrote position 29 again in the same term, and a store took that. A signer found the coin absent there, and claimed it from the original, with the clone's mark.
  The original had its own hash of 29 only on disk, and served while it read it.
- **Fix.** A leader sends back a claim that was read before the first entry that it has in memory. So the mark of each read is compared before its claim is judged.
- **Cost.** One comparison for each turn of claims. A store must be over 32 MiB of log behind for its reads to be sent back for this.
- **Test.** `a_claim_is_sent_back_if_the_entry_that_it_was_read_at_has_left_memory`.
