# field-17: after a role's sessions were revoked, payments stopped for up to 55 minutes

- **Found by** a tester (a model), with a stand-in for STS.
- **How it showed.** The bucket refused every call, and no node asked for a new session, which would have worked.
- **Cause.** `object_store` keeps credentials until five minutes before their stated end.
- **Fix.** After a 400, 401 or 403, the next call asks for a new session, at most every 2 s. The old one stays until there is a new one, so a refusal of one object during an outage of STS stops nothing.
- **Test.** `a_session_that_the_bucket_refuses_is_replaced_before_its_end`. It has not been tried against Amazon's servers.
