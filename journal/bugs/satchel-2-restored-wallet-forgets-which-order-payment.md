# satchel-2: a restored wallet forgot which `--order` had taken a payment of 0.5.0

**Found by** a tester of the wallet (a model).

**How it showed.** 0.5.0 paid a single-use request with no id, under `--order A`. After the upgrade A was repeated, and took that payment.
A backup then called a new bill C paid with A's coins, and paid A again.

**Cause.** That A had taken the payment was only a row. The bank had the name `exact` and no other, so each copy gave the payment to the next id.

**Fix.** When an id takes such a payment, an order of its own (`Task::Naming`) uses up `whole`, `order` and `pairing` with a swap of one
coin. `pay` reports only after that. A copy asks about `pairing` too, and so finds the old payment for A and for no other id.

**Weighed.** Making the caller wait with `NotReady` needs no new row, but an empty wallet could then never repeat its token. The saved
order lets it, and uses the names once a coin comes. Until then the id is known to that folder alone.

**Cost.** One fee for each such payment. `wallet.redb` has version 6, since 0.5.0 cannot read the new order.

**Tests.** `the_words_know_which_id_took_a_payment_that_recorded_none`,
`a_database_of_the_former_version_keeps_its_rows_and_its_log_and_gets_the_new_version`.
