# leads-7: "history lost" on a bank that had lost nothing

- **Found by** a tester who followed up leads (a model), on real processes.
- **How it showed.** A listed sequencer that got no log raised the alarm now and then, while payments cleared.
- **Cause.** It lacked every mark for a lasting time, and compared the *newest* with its peers' reports, which are a moment old.
- **Fix.** The alarm needs a mark of about a second ago that no report holds.
- **Cost.** Such a sequencer raises a true alarm up to two seconds later. Nothing but the alarm waits.
- **Test.** `a_member_that_gets_no_log_does_not_call_the_newest_commits_lost`.
