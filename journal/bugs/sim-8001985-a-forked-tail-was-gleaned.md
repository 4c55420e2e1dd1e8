# sim-8001985: a recovery gleaned the tail of a log that had forked

- **Found by** the simulator, with `--disaster cloned-process`.
- **How it showed.** A source took the uncommitted tail of a log whose term a cloned leader had written twice. Had it held a spend, one key could have got two records.
- **Cause.** A tail was taken whole if the outline passed its last entry, and only commits have their hashes compared.
- **Fix.** With [pooling](../pooling.md), each claim of a tail is kept only if no rival holds its coins.
- **Cost.** One look-up for each key of a tail.
- **Tests.** `a_claim_is_kept_unless_a_rival_holds_its_keys_and_it_holds_none`.
