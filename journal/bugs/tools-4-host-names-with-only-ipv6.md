# tools-4: a bank whose host names have only IPv6 addresses never starts (open)

**Found by** a tester of the operator's tools (a model). Every node ran, and its peers were refused.

**Cause.** For a host name, `listen` defaults to `0.0.0.0`. `listen = "::"` on the machine avoids it.

**Not fixed.** A default of `::` fails where IPv6 is off, and at the next `tallow bundles` it would open the metrics of running banks on a family that their firewalls may not
cover. To look up its own name before it binds would make a node's start wait for name servers, which an earlier fix ended. The likely mend is a second
socket, opened once the look-up that a node makes anyway shows only IPv6 addresses for itself.

**Test.** `a_machine_with_a_host_name_listens_on_every_interface`, in `crates/setup/tests/plan.rs`, is expected to fail.
