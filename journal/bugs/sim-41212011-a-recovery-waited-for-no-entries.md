# sim-41212011: a recovery waited for ever for no entries

No release had it.

- **Found by** seed 41212011 with `--disaster cloned-process`, at 6da1c039.
- **How it showed.** Each `recover` gave up at "store-10 takes the records of sequencer-1 (0 bytes)".
- **Cause.** The term was written twice, so the store's outline could not show that it had the log's last claim. It stood at the log's very end, and was told to read after 17 and through 17. It waited for a hash that no entry would bring.
- **Fix.** The plan orders no such read.
- **Test.** `a_source_that_stands_at_the_end_of_a_log_reads_nothing_of_it_though_the_term_was_written_twice`.
