# leads-2: behind nginx, a rolling restart failed every payment for five seconds

**Found by** a tester who followed other testers' leads (a model).

**How it showed.** From the third zone's restart nginx answered 502 by itself, with all three gateways ready. Each failure logged the client's address and its path,
which can hold a secret quote.

**Cause.** One refused connection bans a gateway for 10 s, and three restarts took less. The configuration turned off only the access log.

**Fix.** Each gateway is listed again as a backup that is never banned, so nginx always has one to try. Turning bans off would make a third of all requests wait a
second while a machine is dead, and a shorter ban only narrows the gap. The server logs only emergencies, since nginx adds the client to an error's line at every level.

**Cost.** The operator lists the gateways twice, and nginx no longer says which gateway failed. `tallow status` does.

**Test.** `nginx_uses_a_gateway_as_soon_as_it_is_back_and_logs_no_client`, in `crates/tallow/tests/operating/public.rs`.
