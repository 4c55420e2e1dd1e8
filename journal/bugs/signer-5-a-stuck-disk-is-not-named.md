# signer-5: `status` says that a signer with a stuck disk "hears no leader"

**Found by** a tester of the fixes to the signer and the treasury (a model).

**How it showed.** The one reason given sent the operator to the network.

**Cause.** The fix of log-10 only made the signer unready.

**Fix.** A stuck disk is a stoppage of its own, which `status` and `tallow_payments_stopped` name.

**Cost.** None.

**Test.** `a_signer_whose_disk_hangs_signs_nothing_without_writing_its_mark`, which failed before.
