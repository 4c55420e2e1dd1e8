# core-4: a swap that had got a final 400 was committed by a signer that woke from a pause

**Found by** a tester of the bank's core (a model).

**How it showed.** A swap with a wrong witness, for a lock without refund keys, lay in a paused signer's socket. Another signer refused it, since the lock was over ten
minutes from opening. The first woke after the locktime and committed it, to outputs that a refused wallet throws away.

**Cause.** The refusal rests on no copy of a request living for ten minutes. A signer did drop a task after one, but counted from when it read the request.
Dropping [a closed connection's tasks](core-5-a-withdrawn-swap-runs-after-a-pause.md) helps only if the close arrives with the request.

**Fix.** A gateway echoes a signer's latest pong with its requests, and the signer dates them from that pong, by its own clocks. So no two machines' clocks are compared.

- A request that is a minute old by the steady clock, or was meant for an earlier life, is given back.
- The steady clock stops while a machine is suspended. So a claim is also given back if log time has moved on by five minutes. That is the clock by which locks open,
  so the bound holds whatever happened to the signer. It is checked only at the claim, so that log time that is catching up throws no reading away.

A request that is still wanted is then sent again with a new date.

**What remains.** The bound is for copies that a gateway makes. A request that its client or a proxy sent to a second gateway is a second request. That was [steady-2](steady-2-a-refused-swap-waits-in-a-gateways-socket.md), whose fix removed the refusal.

**Cost.** 24 bytes in each message of requests, and one comparison for each claim. A gateway that wakes from a long pause loses about 100 ms on its first requests.

**Test.** `a_request_that_lay_in_a_socket_is_as_old_as_its_sending`, in `crates/roles/signer/tests/machine/gateways.rs`.
