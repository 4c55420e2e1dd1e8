# keep-4: a loss in only some ranges tears spends

- **Found by** a tester of the operator's tools (a model). Three others had seen its 11003 and not traced it.
- **How it showed.** The logs were lost, half of the ranges went back to older backups, and the loss was accepted. Of 80 retries, 16 got 11003, and 26 got their 200 but left an input unspent.
- **Cause.** Each input and output is filed by its own key, so a spend can lose some of its records. One input's record makes a request a retry, which writes nothing. With none, an output's record refuses it.
- **Verdict.** The behaviour stands, and is within the accepted loss: those coins can be spent again, as the operator was told, and the refusal is true of the history that goes on.
  The manual did not say that a spend can be torn, and now does.
- **Test.** The simulator's disaster `short-range` tears spends, and holds what can be spent again to the stated loss.
