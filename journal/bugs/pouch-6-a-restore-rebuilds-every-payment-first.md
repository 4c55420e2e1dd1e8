# pouch-6: `restore` rebuilds every past payment before it returns

**Found by** a tester of the library, a model, on real processes of 0.7.0. It is fixed.

**How it showed.** After 250 payments it uploaded 2.6 MB in about 350 requests, against a promised 1 MB beyond the active keyset. After 800 in the active keyset it took 239 s in Node, on a busy machine.

**Cause.** Each spent coin's note makes a job that asked about 64 outputs, the most that a token can have, though the note gives the token's amount.

**Fix.** With a note, the job asks about just the token's outputs. The same restore now uploads 1.1 MB in all. Test: `past_payments_add_little_to_the_first_pass`.

**The round trips.** Each payment still took two small requests, one after the other. The requests about rebuilt payments now travel together, up to 256 outputs or coins at a time, so a restore of 60 payments makes under 30 requests where it made 132.
That shows the bank nothing new, since the scan has linked those payments. Leaving them to `renew` would have had every call before it plan them all again. Test: `past_payments_are_rebuilt_together`.
