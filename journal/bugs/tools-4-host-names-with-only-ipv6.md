# tools-4: a bank whose host names have only IPv6 addresses never starts

**Found by** a tester of the operator's tools (a model). Every node ran, and its peers were refused.

**Cause.** For a host name, `listen` defaults to `0.0.0.0`. `listen = "::"` on the machine avoids it.

**What would not do.** A default of `::` fails where IPv6 is off, and at the next `tallow bundles` it would open the metrics of running banks on a family that their firewalls may not
cover. A second socket, opened once the name is known, needs a second loop in each of three servers.

**Fix.** A node already waits for most members' names before it starts its role. It now looks up its machine's name in that same wait, and binds `::` if that has only IPv6 addresses. If the look-up fails it
starts on IPv4 and keeps asking, and restarts itself should the answer be IPv6. Only a bundle whose plan gave no `listen` names a host for this, so a setting is never overruled.

**Cost.** A node whose own name hangs, while most others answer, starts up to 30 s later. Bundles of 0.3.0 behave as before until they are written again. A machine that calls its own name 127.0.1.1 still needs `listen = "::"`.

**Test.** `a_machine_with_a_host_name_listens_on_every_interface`, on real processes. It replaces one of that name which demanded `::` in the plan.
