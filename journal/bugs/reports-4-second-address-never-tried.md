# reports-4: a peer's second address was never tried

**Found by** a tester (a model), who gave each machine's host name a silent address in front of the right one.

**How it showed.** After a restart of each zone, no node reached another, and the logs blamed peers that were up.

**Cause.** An attempt gave the whole list to `TcpStream::connect`, which waits about two minutes for a silent address. The attempt was ended
after 3 s, and the next began at the top of the list again.

**Fix.** A link already starts a new attempt every 200 ms while none has got through. Each now begins one address further down. A race between
all the addresses would have needed more code, and would still stick at a first address that accepts and is the wrong host.

**Cost.** None with one address. With a silent one in front, each new connection takes 200 ms longer.

**Test.** `a_hosts_second_address_is_tried_when_the_first_is_silent`, in `crates/server/runtime/src/transport/dial.rs`.
