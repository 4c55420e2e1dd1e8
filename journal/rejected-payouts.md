# Rejected payouts

**The problem** is [payout-1](bugs/payout-1-an-unpayable-melt-burnt-its-coins.md). The money must go back to someone whom the bank cannot name, through wallets that know nothing of refunds, and the feed shows the quote to everyone who reads it.
The options were weighed on paper.

| The customer's proof | Why not |
|---|---|
| The melt's inputs become unspent | A record is true for ever, and every promise rests on that. |
| The melt's quote | Every reader of the feed has it. |
| A quote with a secret half, of which the feed shows a hash | Every wallet keeps its quote, so this is the sturdiest. But the feed's `quote` would no longer be the wallet's, as 0.4.0 documents, and older melts have no such half. |
| The blank outputs of NUT-08 | A stock wallet drops them once the melt is answered, and their keyset may have retired before a transfer bounces. |
| **A mint quote in the melt's answer** | Chosen. Its nonce is a keyed hash of the melt's quote, so nothing is stored, and a retry gives it for any melt ever made. [theft-2](bugs/theft-2-refunds-outlive-a-revocation.md) changed which key. Only a retry with the same inputs is answered. |

It goes in `payment_preimage`, the one field of that answer that stock wallets keep. Its request has a marker of its own, or a customer could pay it by transfer and make a payout read as rejected.

**Once.** The refund's keys follow from the melt's quote, so the leader's usual check makes it happen once, whatever number a fork or a second melt gave the payout. The order names the quote for the same reason. The command finds it by number, and refuses if a loss has left two.

**Not both paid and returned.** A rejected payout leaves `payouts` for a list of its own, since a core system that predates rejections would ignore a flag and pay. The bank cannot know what the core system has already paid: that stays its job.

**After a loss** the refund's mint is held like any other. A rejection with `again` is honoured even if no trace of the melt is left. The inputs may then be spendable too, but the bank cannot tell, since they may be in a range that survived. Refusing would burn a customer's money,
where honouring it costs the bank what any lost spend does. Without `again`, or before any loss, an unknown payout is never refunded.

**No state says "paid for good".** A transfer can bounce days after it was acknowledged.
