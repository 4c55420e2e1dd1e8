# window-1: a cold gateway shed payments at a distance

**Found by** a stress test (a model). Release 0.4.0 has it.

**How it showed.** A rolling restart with zones 60 ms apart gave 1,700 to 2,700 `overloaded` 503s. In the simulator, 4,000 payments a second at one idle gateway drew 89 to 104,262 in 4 seeds of 16.

**Cause.** A window began at 25 payments, and grew by the root of its headroom in each round trip, which is nothing at 250 ms. After 200 ms the gateway took the rate that it had seen so far for
the bank's, and shed what it could not serve in two seconds at that rate.

**Fix.** The [room](../rooms.md) belongs to the signer, so a gateway that is new to it starts with a share of what the others have shown. It doubles in each round trip. A gateway that is not already overloaded
waits six floors more before it trusts its rate.

**Cost.** At 100 ms a real overload is first shed about a second later.

**Test.** `tallow-sim 0..16 --load cold-gateway`, and `a_signer_that_has_done_nothing_takes_a_full_load_within_three_floors`.
