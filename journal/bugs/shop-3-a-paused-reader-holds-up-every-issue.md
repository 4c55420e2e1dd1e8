# shop-3: a paused reader of `tallow issue --uncollected` holds up every `issue`

**Found by** a tester of the commands (a model).

**How it showed.** With `tallow issue --uncollected | less` left open, `tallow issue 5` hung and said nothing.

**Cause.** Runs take turns by a lock on `treasury/`, and the listing held it while it printed.

**Fix.** The listing holds its turn while it prints only for a token whose run is unfinished, which another run could print too. A run that has to wait says so.

A limit on the wait, as the mark's lock has, was the first idea. But a turn includes calls to the bank, so a long line of healthy runs would have met it.

**Cost.** None. A run that is suspended in its own turn still holds up the others.

**Test.** `a_reader_of_uncollected_tokens_that_has_paused_holds_up_no_issue`.
