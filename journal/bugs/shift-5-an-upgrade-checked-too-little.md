# shift-5, shift-6, shift-7, shift-8: an upgrade checked too little, and too early

**Found by** a tester of the operator's tools (a model).

**How it showed.** `upgrade` passed its checks and then stopped the bank: from an old `machines/` (shift-5), with a new data folder in the bundles
(shift-6), on a verdict from before a key was left open (shift-7), and with no markers on tmpfs (shift-8).

**Cause.** The check was a small part of a start, and its verdict lasted as long as the program's file.

**Fix.** The command compares each bundle's id, authorities, seeds and archive with the log before it asks for a copy. The check covers revoked
authorities, the marker, and any change of the data folder or ports. Only verdicts from the last 20 s count.

**Cost.** About a second more for an upgrade, and more refusals.

**Test.** `crates/tallow/tests/operating/upgrade/checks.rs`.
