# awning-14: after a restore and one PUT at a wrong price, the token that paid the order is refused as wrong_amount

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** Take a backup, sell for 21, and serve the backup. `PUT` the order at 22: 409. Post the token that paid: 400, `wrong_amount`.

**How bad.** A restore and a shop's slip.

**Cause.** The refused PUT leaves its invoice in the row, and the token is measured against that.

It is **open**.
