# kb-45: lasting errors for good requests

**Found by** the project's own work, which listed four cases as limits. It is **open**. None loses money or gives a wrong answer.

| Case | Cause, and what a fix would break |
|---|---|
| A melt above a limit gets 503 until the limit is raised. | A refusal must be final, and a late copy could clear then. Honouring the quote would let anyone pass the limit, since wallets can make their own. The bank quotes no such melt, and a swap of the coins ends it. |
| After a recovery, a keyset that never existed gets 503 while log time is an epoch behind. | The lost history may have opened it, and log time will do so again. See [sim-125](sim-125-a-recovered-banks-list-is-never-current.md). It ends once log time has caught up. |
| HAProxy gives 502 for a dropped request of over 60 KB. | A larger buffer [was tried](purse-2-haproxy-drops-a-late-body.md), and made every request 200 times as dear. |
| A large query of sales gets 503 after a leap of log time. | It now takes a leap of decades: a query may need 65,535 look-ups. |

**Test.** `a_melt_that_was_quoted_before_its_limit_was_lowered_gets_an_answer`, which is marked, shows the first.
