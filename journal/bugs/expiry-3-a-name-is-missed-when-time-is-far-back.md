# expiry-3: a used name is missed while log time is far back

- **Found by** a model, by reading, while it fixed [expiry-2](expiry-2-a-deleted-name-is-paid-again.md). No release has it.
- **How it shows.** A name is used with an expiry. Wrong clocks then take log time back by over 194 days, and the order can be paid again.
- **Cause.** Look-ups reach only one period past log time, and the record is further on.
- **Test.** `a_used_name_stays_used_while_log_time_is_years_back`.
