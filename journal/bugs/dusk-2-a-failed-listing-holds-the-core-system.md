# dusk-2: a leader whose listings failed held up the core system, though it archived

- **Found by** a tester who refused one machine's listings, and none of its other calls (a model).
- **How it showed.** The archive was level, and five of six queries of the payout feed got a 503. That went on for as long as the fault, since a leader that writes does not hand over.
- **Cause.** After any failed look, the leader refused every query that was not archived yet. But it needs a look only to find where to write.
- **Fix.** While it knows that, a query waits for the next write. The alarm says that the archive cannot be listed.
- **Test.** `a_leader_that_writes_answers_the_core_system_though_its_listings_fail`.
