# sim-8003227: the judge forgot the loss that an interrupted recovery had written

- **Found by** the simulator, with `--disaster image`. The bank was right.
- **How it showed.** "Nothing is lost, but recover says" that the loss is unknown.
- **Cause.** A run had an unknown loss accepted while a zone was down, wrote it to one log, and was killed. The next run found no two current logs, so its doubt was
  fair. But the judge also wanted it to say that there may be no loss. It cannot: the manual has it ask for the written loss again, and the entry does not say what that rested on.
- **Fix.** The judge does without that sentence if a log holds a loss that another command wrote, and every reason given is a mere doubt. Its other conditions stand.
- **At first** the excuse also held after a recovery that was finished, as a reader (a model) found. Now the generation with that loss must have committed nothing.
- **Test.** `an_interrupted_commands_loss_excuses_doubts_but_no_claim_that_something_is_missing` checks the bounds of the excuse.
