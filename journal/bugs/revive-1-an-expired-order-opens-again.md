# revive-1: an expired order opens again after a restore

Open. No release has the merchant.

- **Found by** a tester on real processes (a model), in two runs with restores under load.
- **Cause.** An order's terms say how long it lasts, and not until when. The bank has no record of an unpaid order, so a server that has lost it starts the time again.
- **Effect.** The shop has heard `expired`, and then hears `paid`. The payer was told that its token stays its own, and loses it only by sending it again.
- **To try.** Let the shop give the date, as `expires_at`. For the default, put the date in the order's link, so that an old link stays expired.
- **Test.** `an_expired_order_stays_expired_through_a_restore`.
