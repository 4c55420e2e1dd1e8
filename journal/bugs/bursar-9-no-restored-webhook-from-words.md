# bursar-9: a shop that is restored from its words gets no `restored` webhook

**Found by** a tester of the merchant server (a model), on real processes of 0.7.0.

**How it showed.** After `add-shop --words` and `configure --webhook`, the feed had `restored` and the webhook did not. A shop that goes by webhooks never put its lost orders again, and so never heard that they were paid.

**Cause.** A first webhook begins with the next event, unless its cursor was pinned. Opening a backup pinned it, and adding a shop from its words did not.

**Fix.** Adding a shop from its words pins the cursor before the event.

**Cost.** None.

**Test.** `the_first_webhook_of_a_shop_that_is_restored_from_its_words_gets_the_restored_event`.
