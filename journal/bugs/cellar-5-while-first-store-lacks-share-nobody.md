# cellar-5: nobody scrubbed the archive while the first store lacked its share

- **Found by** a tester of the archive (a model).
- **How it showed.** With one store's share unmounted, damaged bases went unnoticed. `status` was green, and no restore was possible.
- **Cause.** Only a range's first replica scrubbed, and a store took an empty place for a good look. A restart also skipped the rest of that day's scrub.
- **Fix.** A store raises its alarm if the place that the log names is empty. Replicas scrub in turn, twice a day, so one that is down delays nothing past a day. A store that starts in its turn begins the scrub again.
- **Rejected.** Taking over by rank, as for bases. A scrub leaves nothing behind that would show that it has happened.
- **Cost.** The archive is read twice a day, not once.
- **Test.** `damage_is_found_within_a_day_whichever_store_lacks_its_share`.
