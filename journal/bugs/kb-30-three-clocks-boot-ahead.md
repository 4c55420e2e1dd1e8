# kb-30: three clocks that booted ahead opened locks early

**Found by** the project's own work, which listed it as a limit.

**Symptom.** After a power cut, all three sequencers booted an hour ahead. The bank took that for an hour's outage, and made it up.

**Cause.** No uptime covers a reboot of every machine, and the bank believed wall clocks that agreed.

**Fix.** An outage of over a minute needs [a second opinion](../independent-clock.md): an operator's, or that of the archive's server.

**Cost.** Without `independent_clock`, wallets make no locks after such an outage until somebody runs `confirm-time`. Other payments clear.

**What is left** are the assumptions in `docs/promises.md`. In each, every reading that the bank gets is one that right clocks would give at a later time: all clocks are ahead from the first start,
or the second opinion is as wrong as they are. An error of under a minute is believed on purpose, so that a quick reboot needs nobody.

**Test.** `three_clocks_that_boot_an_hour_ahead_open_no_lock_early`, and the mutant `IndependentClock`.
