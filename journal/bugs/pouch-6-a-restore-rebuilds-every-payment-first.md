# pouch-6: `restore` rebuilds every past payment before it returns

**Found by** a tester of the library, a model, on real processes of 0.7.0. The upload is fixed, and the round trips are open.

**How it showed.** After 250 payments it uploaded 2.6 MB in about 350 requests, against a promised 1 MB beyond the active keyset. After 800 in the active keyset it took 239 s in Node, on a busy machine.

**Cause.** Each spent coin's note makes a job that asked about 64 outputs, the most that a token can have, though the note gives the token's amount.

**Fix.** With a note, the job asks about just the token's outputs. The same restore now uploads 1.1 MB in all. Test: `past_payments_add_little_to_the_first_pass`.

**What is left.** Each payment that the first pass meets still takes two small requests, one after the other, before `restore` returns. They could be batched, or left to `renew`. **No test yet** for that.
