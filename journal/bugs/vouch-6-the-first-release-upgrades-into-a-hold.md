# vouch-6: the upgrade from 0.1.0 holds the bank, and no document said so

**Found by** a tester of [the hold](../vouching.md) (a model), before any release had it.

**How it showed.** A bank of 0.1.0 was stopped, upgraded and started, with no reboot. It was held, and `status` said that every machine had rebooted.

**Cause.** A marker of 0.1.0 is not read, so nothing vouches. That is meant, and the chaos scenario for upgrades answers the hold, but the manual left it out.

**Fix.** At first only the manual changed. Now that marker is read: it has the same fields, and one more. That release held no bank, so a marker that it trusted vouches,
unless it [is a copy](vault-3-a-marker-without-an-origin.md).

**Tests.** `a_marker_of_the_first_release_vouches`. The chaos scenarios for upgrades no longer answer a hold after an upgrade from 0.1.0 with no reboot.
