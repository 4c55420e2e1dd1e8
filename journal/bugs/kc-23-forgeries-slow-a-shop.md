# kc-23: strangers' forgeries slow a shop's sales at a full bank

**Found by** the author of the merchant's server (a model), by reasoning. It is **open**, and no fix was tried.

**How it shows.** On the gateway's scripted rig, signers are full and one caller sends 330 forgeries a second beside its sales. Its slowest sale takes 1,454 ms, against 67 without them.

**Cause.** A gateway knows a forger only by its connection and its network. The server passes strangers' tokens on, so its sales wait in the suspects' lane.

**Test.** `forgeries_that_a_shop_passes_on_do_not_slow_its_sales`, which is expected to fail. It has no merchant server, so a fix there would need another test.
