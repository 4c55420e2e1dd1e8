# kiosk-24: after a restore, an old event came again with `recovered: false`

**Found by** a tester of the merchant server (a model).

**How it showed.** A refund was in a backup, and was collected after it. The restored server sent a second `refund_collected`, and called it new.

**Cause.** Only what the lost copy itself had done was marked. The bank cannot say whether that copy had noticed a collection or an expiry.

**Fix.** A shop notes each restore. A later event is `recovered` if its order is older than the restore, was made by the lost copy, or had expired when it was put again.
A sale keeps its exact mark.

**Cost.** Some events that are new are marked too. The feed reads the order of each event that is not a sale.

**Test.** `an_event_that_the_lost_server_reported_is_marked_as_recovered`.
