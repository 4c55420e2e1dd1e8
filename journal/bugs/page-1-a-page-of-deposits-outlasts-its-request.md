# page-1: on starved stores, a page of deposits outlasts its request

- **Found by** the simulator: `12005100 --disaster zone-and-reboot` at db486f78, as `Stuck`.
- **How it shows.** A query of the deposit feed gets a 503 for as long as the stores stay slow. No answer is wrong.
- **Cause.** A page takes up to 1,000 look-ups, and one that meets a gap always does. In that seed they went to the disk, and a store answered 60 to 520 of them in its 800 ms. The signer keeps those answers
  and asks for the rest, but the request ends first, and its retry starts again, at all three replicas.
- **Weighed.** Reading only 16 numbers into a gap would end this seed, but would pass over a fork's items that lie behind a hole, and a full page has the same fault.
- **Fix.** A signer reads 32 numbers, and then twice as many in all at each step. It begins no step after a second, and sends the page that it has. Pages of payouts had the same fault, and do the same.
  A short page passes over the rest of a gap only if it ends 1,000 numbers into it, so slowness hides nothing that a full page would show.
- **Cost.** A full page takes six round trips to the stores, where it took one.
- **Left.** A page of payouts cannot be empty, since readers take that for the end. So it still reads on through numbers that have nothing to pay.
- **Tests.** `slow_stores_give_short_pages_that_miss_no_deposit_and_get_past_a_gap` and `slow_stores_give_short_pages_that_miss_no_payout`.
