# Sales that expire

**The problem.** A sale's name was kept for ever. At the target load that adds 584 GB of filters and 6.7 TB of disk to each zone every year (by
calculation), and nothing could look a name up, so a restored wallet had to guess whether an order was done.

A name may now carry an expiry, and `POST /v1/sales` looks names up. [Deletion](old-data.md#sales) came later. The design had to make deletion possible, and to
keep two promises: one order is paid once, and a refusal is final. The options were weighed by reading, and only the chosen ones were built.

## What identifies a sale

| Option | Why not |
|---|---|
| The key covers name and expiry | One look-up, but a copy of a wallet that computes the expiry afresh is paid again at once. |
| The name alone, with the expiry in its record | One look-up, but an output's record has no room for it. The log, the feed and the runs would all change, and deleting single records would break the audit's totals. |
| The name alone, under the keyset that is active at the expiry | Ten look-ups, in the tables that lose their filters first, and those totals are money. |
| The name alone, in a ring of three epochs | Needs no clock to read, but an epoch would be emptied and used again, and facts here only accumulate. |
| **The name alone, in one epoch for each period of expiry** | Chosen. An epoch can be dropped whole, as an archived keyset's outputs are. |

A period is 2^25 s, or 388 days. A name is looked up in four epochs: the lasting one, and the last, present and next periods. So it is found
for over a year past its expiry, and older epochs are already never read. An expiry over half a period away is filed for ever, which leaves
half a period for one signer's time to lag another's. The leader's table of recent writes goes by key alone, so it already settles a race
between two expiries.

**What no bank can do.** Once a record is deleted, the same name with a later expiry is a new sale. So a wallet may give an expiry only if the
name fixes it, as an invoice's random id does. A name that comes from a caller's order id carries none.

**Cost.** A swap with a name makes three more look-ups, each a probe of a filter. It was not timed.

## Making "expired" final

The first plan had the signer compare log time with the expiry, and nothing more. But one copy of a request can pass that check and wait on its way
to the leader while another is refused, and then commit. Keysets do not have this problem, since the leader checks their state.

- Putting the expiry in the claim would change the log's format for something that matters only until the entry is appended.
- Having the refusal write a record would let anyone fill the stores for nothing.
- **Chosen:** the message to the leader carries a deadline beside each claim that has one. Past it the leader says "read again". The signer
  refuses only once it has read the inputs as absent at a position where log time was past the expiry.

Log time can go back, after wrong clocks or a restore. A name is then good again, and a late copy of a refused swap could clear. Judging by the
highest time ever reached would instead refuse every sale for as long as the clocks had been ahead. We first left that as a limit. Such a swap [now gets a 503](bugs/expiry-1-a-late-swap-clears-when-time-goes-back.md).

## What a look-up says past the expiry

"Too old" for every name would be simplest. But a wallet that is restored just after an invoice expired must learn that it was paid, and the record
is there. So a record that is found is `USED`, and only its absence is `TOO_OLD`.
