# scan-1: a scan of many keysets waits for each lost request in turn

**Found by** `tallow-sim 194 --market` at db486f78, with a wallet's life put back from 900 writes to 600. It was never released.

**How it showed.** Stuck. A user restored its words late in the run, over a dozen keysets, and the scan had not ended 26 s later. No money was at risk.

**Cause.** The wallet's deaths had no part in it. The scan had one request out at a time. A third of them were lost, and each of those stopped the whole scan for up to a second,
where an answer took about 30 ms. Each loss also halved the next request.

**Fix.** Up to four keysets are walked at once, and the coins found are checked meanwhile. A command sends one request at a time, and still finishes the most pressing walk first.

**Wrong guesses.**
- Four walks, always. Seed 213 was then Stuck: its slow bank had room for one restore, and the refusals of the other three halved every request to 31 outputs.
  Now a walk that has failed twice in a row waits until it is the first, or a large request is answered, and only the first one's repeated failures halve the size. [Four ways were timed](../wallet-core-for-a-server.md#scans).
- Each walk with its own patience. `balance` never ended at a bank that answered no restore and opened a keyset every 4 s.

**Test.** `a_request_that_is_lost_holds_up_the_scan_of_its_own_keyset_alone`. Any change to the wallet moves the seeds, so 194 proves nothing now.
