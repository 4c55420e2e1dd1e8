# refill-1: a store that is away for longer than the log is kept copies everything

**Found by** arithmetic on a scale model: the log lasted 81 minutes at full load, and a zone's 52 TB would take five days to copy.

**Cause.** Once the log was trimmed, nothing could show that the store's last entry was the bank's, so it withdrew all its records. Nor did its peers know which of their records were new.

**Fix.** Peers keep the hashes that follow each replica's last checkpoint, and merge no runs across it. Each run knows which entries wrote it. See [catching up](../catching-up.md).
The log's budget is a setting.

**Cost.** Four bytes in the manifest for each entry since the oldest replica's checkpoint, up to 512 KiB for each that is away. Meanwhile its peers' stacks of runs are deeper.

**Test.** `a_store_that_outlasts_the_log_copies_only_what_it_missed`
