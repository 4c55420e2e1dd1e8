# page-1: on starved stores, a page of deposits outlasts its request

- **Found by** the simulator: `12005100 --disaster zone-and-reboot` at db486f78, as `Stuck`.
- **How it shows.** A query of the deposit feed gets a 503 for as long as the stores stay slow. No answer is wrong.
- **Cause.** A page takes up to 1,000 look-ups, and one that meets a gap always does. In that seed they went to the disk, and a store answered 60 to 520 of them in its 800 ms. The signer keeps those answers
  and asks for the rest, but the request ends first, and its retry starts again, at all three replicas.
- **Weighed.** Reading only 16 numbers into a gap would end this seed, but would pass over a fork's items that lie behind a hole, and a full page has the same fault. The fix is for a signer to send a shorter page when its time runs out.
- **Test.** None is sure: any change redraws the seed.
