# treasury-9: an unfinished `tallow issue` blocks its amount for ever once its keyset is archived

**Found by** a tester of the treasury (a model).

**How it showed.** After expiry the next run printed a dead token with status 0. After archiving, every run for that amount hung for a minute and failed.

**Cause.** A saved swap was finished whatever had become of its keyset.

**Fix.** A run first asks whether that keyset has expired or is gone. If so the old swap is worthless whether or not it committed, and new money is made.
`--uncollected` names an expired token and does not print it. We ask for the one keyset, since a gateway's list may lag and its refusal may not.

**Cost.** One more call when there is an unfinished run.

**Test.** `an_unfinished_issue_whose_keyset_has_expired_gives_way_to_good_money`, which failed before.
