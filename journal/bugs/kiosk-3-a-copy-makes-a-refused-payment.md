# kiosk-3, kiosk-19, kiosk-20, kiosk-22, pocket-6, pocket-16, pocket-26, pocket-31: a copy made a payment that was refused or called off

**Found by.** Testers of the clients (models).

**How it showed.** A restored server paid out a withdrawal that it had refused, and a backup one that its owner had settled.
Records of refused payments skipped the check of a lock, and used up an order's refunds. Refused tokens filled a wallet's
disk.

**Cause.** A payment got its row before the bank knew of it, and could then end in one folder alone. A copy from in between
had an open order.

**Fix.** A payment is stored only with its first swap, and then ends only once the bank has used its name. `settle` makes the
token and takes it back, which costs two fees. A stored payment that loses its coins waits for money, and `balance` lists it.
The server answers 503 until the swap is saved, and for a frozen token, which a copy may take later. `receive` forgets a
token once it has reported its refusal.

We rejected holding payments back in a folder that knows that it is a copy: that misses snapshots, and drops the 202s of a
folder that was only moved.

**Test.** `no_copy_from_any_step_makes_a_withdrawal_that_was_refused_or_called_off`,
`a_payment_that_lacked_funds_leaves_no_record`.
