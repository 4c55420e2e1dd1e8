# load-5: crowds of new connections shut out merchants

**Found by** the project's own benchmarks.

**How it shows.** Under `bench/one_client.py`, floods of connections held honest new ones for up to 774 ms, against a bound of 200. Under
`bench/crowd.py`, idle merchants were evicted and could not get back in 2 of 72 runs, which were short of open files.

**Cause.** It has not been traced. It lies in how the server accepts and evicts connections, and [the entry on crowds](../crowd.md) has the runs.

On another machine, with four cores and other benchmarks beside it, `slow-headers` held even payments on kept connections for 0.7 to 1.8 s at p99, and new connections for 1.7 to 3 s, in six runs of six.
Beside `unfinished-messages` those were 0.16 to 0.7 s and 0.6 to 1.4 s. Both floods fill the thread's memory. We do not know whether the machine or a later change is why that is worse than before.

**It is open.**

**No sure test.** It needs tens of thousands of real sockets, and shows in few runs.
