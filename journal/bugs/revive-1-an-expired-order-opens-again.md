# revive-1: an expired order opens again after a restore

Fixed. No release has the merchant.

- **Found by** a tester on real processes (a model), in two runs with restores under load.
- **Cause.** An order's terms say how long it lasts, and not until when. The bank has no record of an unpaid order, so a server that has lost it starts the time again.
- **Effect.** The shop has heard `expired`, and then hears `paid`. The payer was told that its token stays its own, and loses it only by sending it again.
- **Fix.** One rule, which also ends [revive-2](revive-2-a-paid-token-gets-a-404.md): **a final answer follows from the shop's terms and the bank's records, and from nothing that the server chose or lacks.**
  The shop gives the date, as `expires_at`. `expires_in` is gone, and so is the default of a day, since both were dates that only the server knew.
- **Not chosen.** A date in the link alone leaves the shop's own port open. Using up the sale's name at the bank when it expires takes a swap, for which a new shop has no coin, and a fee for every abandoned order.
- **Cost.** An order without a date stays open, and the bank keeps its names for ever, as it does an invoice's.
- **Test.** `an_expired_order_stays_expired_through_a_restore`.
