# gate-3: a second run of `recover` says "Nothing is lost" after a loss

**Found by** a tester of the hold on mints (a model).

**How it showed.** Two runs began 0.25 s apart after a restore. The first accepted the loss, and the second said "Nothing is lost." After a run that was killed once its generation was installed,
the next said "There is nothing to recover", and none named the cancellations or `resume-mints`.

**Cause.** The report told only of what its own run gave up.

**Fix.** It has `mints_held`, from the leader's ledger, or from the history to keep if the run ends with no leader. A run that ends with a running bank then names the hold and the steps that end it.
In place of "Nothing is lost" it says that it adds nothing to the earlier loss.

**Cost.** One more field in JSON. `loss` there is still that of this run alone, and the earlier loss's figures are in `status`.

**Test.** `every_run_of_recover_names_a_hold_on_mints`.
