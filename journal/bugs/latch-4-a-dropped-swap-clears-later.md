# latch-4: an upgraded wallet dropped a swap that could still clear

**Found by** a tester of the fix of [steady-2](steady-2-a-refused-swap-waits-in-a-gateways-socket.md) (a model). The fix of [wallet-9](wallet-9-a-strangers-lock-is-kept.md) made it.

**How it showed.** A wallet of 0.3.0 sent a swap for a token that was locked to somebody else for over ten minutes, and then open to all. The upgrade dropped that swap. A proxy's copy cleared after the locktime, and the token
then got 5, though no run had given 0. No coins were lost.

**Cause.** That of steady-2: no copy of a request was thought to live for ten minutes.

**Fix.** A swap that was sent is dropped only if its locks stay shut until its coins have expired, or if it is too large for the bank.

**Cost.** Any other that 0.3.0 kept stays until its locktime. Meanwhile it holds its counters, and its invoice if it collects on other outputs, and `balance` gives 4 once its coins are stale. The wallet admits no new ones.

**A lead, dismissed.** A reader feared that the kept swaps make commands slow. Each gets one try a command, and none is waited for. On a real bank and a busy machine, with 100 that 0.3.0 had kept, `balance`,
`invoice`, `send` and `receive` gave 0 in 0.5 to 0.8 s. Release 0.3.0 took 0.9 to 1.4 s on that folder, and with one such swap or none they take 0.1 to 0.2 s.

**Test.** None guards it. The importer that replaced this code sends every saved swap again, and has no rule that drops one for its lock. No fixture holds such a swap.
