# vouch-6: the upgrade from 0.1.0 holds the bank, and no document said so

**Found by** a tester of [the hold](../vouching.md) (a model), before any release had it.

**How it showed.** A bank of 0.1.0 was stopped, upgraded and started, with no reboot. It was held, and `status` said that every machine had rebooted.

**Cause.** A marker of 0.1.0 is not read, so nothing vouches. That is meant, and the chaos scenario for upgrades answers the hold, but the manual left it out.

**Fix.** The manual now gives the step: `tallow recover --disks-are-current`, once. The alarm no longer gives a reboot as the reason.

**Test.** None of its own, since no behaviour changed.
