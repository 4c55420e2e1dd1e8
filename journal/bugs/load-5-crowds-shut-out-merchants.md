# load-5: crowds of new connections shut out merchants

**Found by** the project's own benchmarks.

**How it shows.** Under `bench/one_client.py`, floods of connections held honest new ones for up to 774 ms, against a bound of 200. Under
`bench/crowd.py`, idle merchants were evicted and could not get back in 2 of 72 runs, which were short of open files.

**Cause.** It has not been traced. It lies in how the server accepts and evicts connections, and [the entry on crowds](../crowd.md) has the runs.

**It is open.**

**No sure test.** It needs tens of thousands of real sockets, and shows in few runs.
