# expiry-3: a used name is missed while log time is far back

- **Found by** a model, by reading, while it fixed [expiry-2](expiry-2-a-deleted-name-is-paid-again.md). No release has it.
- **How it shows.** A name is used with an expiry. Wrong clocks then take log time back by over 194 days, and the order can be paid again.
- **Cause.** Look-ups reach only one period past log time, and the record is further on.
- **Fix.** They also reach one period past the active keyset's start, which never goes back. A name that would be filed further on lasts for ever.
- **Cost.** While time is back, each name takes one more look-up for each period, and a query that then needs over 4,096 gets a 503. A bank whose keysets are active for over 194 days keeps some expiring names for ever.
- **Test.** `a_used_name_stays_used_while_log_time_is_years_back`.
