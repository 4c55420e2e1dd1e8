# switch-1: a stall during an upgrade strands requests

**Found by** looking for the cause of one pause of 5.7 s. No release has it.

**How it showed.** With every signer, store or sequencer paused for 1.5 s just after the switch, `bench/upgrade.py --stall` lost 48 requests each time.
Gateways held their clients for 2.5, 9.9 and 9.5 s. Clients with more patience would have kept them there for 30 s.

**Cause.** A node switches once its callers have gone, and took no new ones meanwhile. But a caller also hangs up after a second of silence. The node then
woke, found no callers, and moved to a wire version in which it could not finish their requests. Gateways waited for those, with the port shut.

**Fix.** After a stall a node stays until 2.5 s after it last heard that caller, and for half a second at least, and old callers may return. Only a new program of the same wire version still shuts them out, and that one can
serve them itself. A node that meets a newer peer gives up its work after 3 s.

The first fix waited only the half second, and its test failed in two runs of five. By the logs, stores had themselves hung up on the stalled signers after 1 s, and left just as those woke.

**Test.** `a_role_that_stalls_during_the_switch_fails_no_request`, in `crates/tallow/tests/operating/upgrade.rs`, and the unit tests in `crates/server/runtime/src/switching.rs`.
