# ember-3: the steps after a theft left archived keysets redeemable

**Found by** a tester of redemptions (a model). **Fixed.**

**Symptom.** An operator froze each keyset that `tallow status` listed, and rotated the seed, as the manual says. Until `revoke`, the treasury still redeemed coins of archived
keysets, which the thief could forge.

**Cause.** A redemption obeyed only the freeze of its own keyset. Status lists no archived keyset, since nothing could be done with one before there were redemptions.

| Option | Verdict |
|---|---|
| List archived keysets too. | The list grows for ever, and the operator must freeze each by hand while in a hurry. |
| **A freeze of any keyset stops every redemption.** | Chosen. A signer holds the keys of all keysets, so distrust of one is distrust of all. A redemption can wait. |

A keyset can be archived while it is frozen, so status now lists those.

**Tests.** `a_freeze_of_any_keyset_stops_every_redemption`, and the ledger's `only_a_keyset_that_is_expired_and_neither_frozen_nor_revoked_is_redeemed`.
