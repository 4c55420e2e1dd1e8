# lever-8: `changes` had no entry for an operator who called the disks current

**Found by** a tester of the operator's tools (a model).

**How it showed.** After a power cut, ann ran `recover --disks-are-current`. Nothing in `changes` named her, though a wrong word there lets spent coins clear.

**Cause.** Only a leader lists changes, and a bank that is held has none.

**Fix.** A sequencer that vouches on an operator's word says whose, in the report by which its peers learn that it vouches. A new leader lists each such word that the
books lack. The command could have told the leader afterwards, but an operator who interrupted it would then stay unnamed.

**What is left.** The name is only in memory. It is lost if every sequencer that took the word restarts before any leader has listed it.

**Cost.** A new field in the sequencers' reports.

**Test.** `a_named_operator_ends_a_power_cut_but_not_a_loss`.
