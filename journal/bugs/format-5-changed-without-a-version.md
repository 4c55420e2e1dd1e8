# No bank of 0.5.0 opened, since format 5 had changed without a new version

**Found by** the first fixtures of 0.5.0, before 0.6.0 was released.

**How it showed.** `vault/genesis: Unexpected length of input`.

**Cause.** Fixes after the release added fields to `Controls`, `Doubtful` and `Recovery`. Another changed what `Revoke` does, so a node that replayed
an old entry would have had other books than one whose checkpoint was past it. The first readers of format 5 were written from the types of
the day, and so had the same mistake.

**Fix.** Every Borsh type was compared with the release's. The readers in `old/v5.rs` now list what that wrote, and the old revocation has its old
tag and effect.

**Tests.** `every_releases_fixture_opens`, and the modules `old_data::killed` and `old_data::recovered`.
