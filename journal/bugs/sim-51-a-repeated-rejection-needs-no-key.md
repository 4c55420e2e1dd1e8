# sim-51: a rejection is listed again under a replaced key

**Found by** the simulator: seed 51 of `rival-generation` at f9ea6dea, with "spend 17 committed after its treasury key was replaced". The judge was wrong, and the bank was right.

**The trace.**

1. At 1 s, a payout is rejected under the treasury's key of the time. That writes the refund's money and its listing in the deposit feed.
2. Two zones go back to before that, and are recovered as a rival generation. It replaces the treasury's key.
3. A recovery pools the first history. It keeps the refund's money, but not the listing, whose number is another history's.
4. The core system repeats the rejection, as it must after a loss, with the old signature. The bank writes the listing, and nothing else.

**Why that is right.** A repeated rejection gets its 200 even under a replaced key, as [the API](../../docs/treasury-api.md) says. The signer skips the key only if the refund's money is on record and the payout is on file under that number.
So the claim moves no money, and records only what a valid key had ordered.

**The judge** took any claim of the spend for its first. It now allows a replaced key for a rejection whose claim writes only the listing, and whose money was on record before that entry.

**Test.** `a_replaced_key_can_list_a_pooled_rejection_but_make_no_new_one`.
