# screen-8: the teller showed a payout's amount only once it was ordered

**Found by** a tester of the pages (a model). The form made a link, and opening that melted the token.

[awning-7](awning-7-looking-at-a-payout-orders-it.md) has the same cause, and the fix, its cost and its test.
