# seed-5: the judge misses a payout that is listed under an earlier number

**Found by** CI's seeds: 209 at commit `eeaf74cd`, with "payout 1800000012000001 was owed at an unknown loss, and is not doubtful".

**Cause.** The test was wrong. Payout 4 became doubtful at one loss, its melt was made again under a new number, and a second loss followed. Since the fix of
treasury-known-edge-13 the bank lists a quote once, as a core system pays by quote. The judge still looked for the number. A print of the listed numbers for each owed quote confirmed that.

**Fix.** The judge demands the same quote, under that number or a lower one, so that every reader which has passed the payout is shown it. That is stricter in one way: a fork's
payout with the same number no longer passes for it. Listing the quote twice was turned down, since a core system might pay both rows of one page.

**Cost.** None for the bank.
