# dusk-3: a leader with a slow way to the bucket keeps the lead

- **Status.** Fixed. It cost time, and lost nothing.
- **Found by** a tester who delayed each of one machine's calls by 1.5 s (a model).
- **How it shows.** The archive stays about 7 s behind, so the core system gets a 503 and the alarm `archive` is raised. The followers reach the bucket at once, and none takes over. Restarting the leader's sequencer ends it.
- **Cause.** A leader [asks for relief](../leading-where-the-archive-works.md) only after 10 s without a write. An object takes three calls, so with 4 s a call it does hand over.
- **Why the lag alone is no remedy.** A trial passes however long it takes, so a bucket that is slow for all would move the lead every few seconds.
- **Fix.** A leader whose last write took over 1.5 s asks too. Each offer says whether its trial took under 0.5 s, and such a leader takes only those. It then makes no offer itself for 30 s, and for twice as long each further time, since a quick trial says little of a large object.
- **Test.** `a_leader_whose_way_to_the_bucket_is_slow_hands_over` and `the_lead_stays_while_the_bucket_is_slow_for_all`.
