# treasury-7: `tallow treasury payouts` exits with 0 for payouts that no mark covers

**Found by** a tester of the treasury (a model).

**How it showed.** The bank died between a page and the command's closing mark. The command warned and exited with 0, the core system paid, and the restore
that followed went unnoticed.

**Cause.** `guard` wrapped a whole command, let it print, and made the new mark optional. Every command also had a client of its own.

**Fix.** `Treasury` is the only way from a command to the bank. `open` shows the saved mark and saves the answer. `ask` makes a call, and returns its answer only
once a new mark is on disk. So nothing can be printed early, and no command can leave the mark out. Holding back a command's whole output was the proposal, but
the deposit feed has no bound, so each page gets its own mark. This also closed treasury-8, 14 and 15, and fork-4.

**Cost.** A barrier and a synced write for each call, where there were two barriers and one write for each command. Work that is done but not covered gives 4.

**Test.** `payouts_that_no_mark_covers_are_not_printed`, which failed before.
