# tape-2: a 503 with the reason `unavailable` began "not yet"

**Found by** a tester who checked a record of requests against the promises (a model).

**How it showed.** In a bank that had once been recovered, a question about an unknown keyset at the turn of an epoch got a detail that the manual gives to other reasons, and that blamed an outage.

**Cause.** The doubt was new, and its text was not compared with the manual's table.

**Fix.** It begins "the bank cannot answer now", and names no outage.

**Cost.** None.

**Test.** `every_doubt_whose_reason_is_unavailable_says_so`, which failed first.
