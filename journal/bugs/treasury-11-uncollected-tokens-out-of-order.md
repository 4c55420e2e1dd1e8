# treasury-11: `tallow issue --uncollected` does not print tokens oldest first

**Found by** a tester of the treasury (a model).

**How it showed.** Tokens of 1 to 8 came back as 7, 4, 3, 2, 6, 5, 1, 8.

**Cause.** They were sorted by whole seconds.

**Fix.** A token's file also holds the nanoseconds. Files of 0.3.0 lack them, and keep their order by seconds.

**Cost.** None.

**Test.** `uncollected_tokens_come_oldest_first`, which failed before.
