# zero-1: empty stores pass for complete after a recovery that begins at position zero

**Found by** the simulator's disaster `abandoned-tail`, in its first 30 seeds. It is fixed.

**Steps.** Every store is empty, and a recovery has one of them pool a log's records. It is interrupted, and every log is then lost or silent. The next recovery begins at position zero, with that store as its source.

**How it showed.** The other stores followed the new log from its start, and said that a spent coin was absent.

**Cause.** After pooling, a loss says that only the stores *before* the parent's last entry are intact, so that none can follow the log past the pooled records. Nothing comes before position zero.

**Fix.** Such a log begins after the generation's first entry. An empty store is then behind a trimmed log, and copies from the source.

**Test.** `an_empty_store_cannot_follow_a_generation_that_begins_from_the_stores_at_position_zero`.
