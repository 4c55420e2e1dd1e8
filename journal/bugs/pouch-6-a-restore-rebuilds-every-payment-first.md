# pouch-6: `restore` rebuilds every past payment before it returns

**Found by** a tester of the library, a model, on real processes of 0.7.0. **It is open,** and no fix has been tried.

**How it showed.** After 250 payments it uploaded 2.6 MB in about 350 requests, against a promised 1 MB. After 800 in the active keyset it took 239 s in Node, on a busy machine.

**Cause.** Each spent coin's note makes a job that asks about 64 outputs, in a request of its own, and the first pass waits for those jobs.

**A likely fix.** Leave rebuilt payments to `renew`, and batch them.

**No test yet.**
