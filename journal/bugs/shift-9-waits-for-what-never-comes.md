# shift-9, shift-17, shift-18: an upgrade waited for what would never come

**Found by** a tester of the operator's tools (a model).

**How it showed.** In a frozen bank, gateways held every client for 50 s (shift-9). A second run waited for a zone that was down (shift-17). A
returning store stayed on the old program for 70 s (shift-18).

**Cause.** Gateways waited for every stoppage to end. Only the first run struck off dead nodes. A late node waited for its callers to leave, though
they had switched already.

**Fix.** A freeze holds no client. A resumed run does without one silent zone. A node that took no part in the last check hands over as for a restart.

**Test.** `crates/tallow/tests/operating/upgrade/`.
