# kc-9, 12, 15, 18, 20: what a wallet cannot know

**Found by** a reader of the project's own documents (a model). Each section says what was fixed, and why the rest has no fix. The marked tests are in the wallet's `limits.rs` and `legacy.rs`.

## kc-9: a restored shop lacks a sale's excess and evidence

**Fixed.** It said that it had received the price, with no fee. It now says `null` for `received`, `excess` and `fee`, until it is shown the token. Test: `a_restored_shop_does_not_guess_what_a_lost_sale_brought`.

**The facts cannot return.** Take two orders of 100, paid with 127 and then with 100. In one run order A is paid first, and in the other order B. The same counters are signed for the same amounts, and the same
names of ids and prices are used. Each swap's last name and its receipts are found only by the token's coins, which the lost folder and the payer had. So every question that the words can ask has the same answer
in both runs, and A's `received` differs.

A later protocol could store more for later sales, such as a sealed note that is filed under the sale's name. That would be a record of some 100 bytes for every sale at the bank, and would not reach those that exist.
Keep each token with its order. Test: `the_words_know_by_how_much_an_order_was_overpaid`.

## kc-12: a copy counts a spent coin, or takes other terms for an unpaid invoice

**Fixed.** `balance` asked about its next counter and its smallest coin. An exact payment takes no counter, and left the smallest coin if that was frozen, or paid a higher fee. It now asks about the smallest
coin of each keyset, and a payment takes its coins smallest first. Test: `a_snapshot_notices_an_exact_payment_that_left_a_frozen_smallest_coin`.

That left three cases, which a second reader (a model) closed.

- A lost copy saved a swap that never reached the bank, and that held the smallest coins. A later payment passed over those, and cleared. A wallet's payment now waits while another order holds coins that it could use.
  That costs time when one swap is held up and the next would not be. A server asks about all its coins, and does not wait.
- The swap that frees a payment from a freeze spent a coin that was worth its fee, which need not be the smallest. It now spends the smallest, with others if it must.
- A snapshot from during a swap asked before it had that swap's change, which the lost copy had since spent. It now asks afterwards.

Asking about every coin would also close these, but would let the bank tie together all the swaps that later spend them. A name on each swap that overtakes another would too, but a swap has room for only six.
Tests: `no_payment_escapes_a_snapshot_by_overtaking_one_that_never_reached_the_bank`, and the two after it.

A token that is received still overtakes, since a sale must not wait for a swap that is frozen or gets no answer. It used to take later counters, so a snapshot that asked about its next counter missed the sale's coins.
Each swap of a wallet now has the lowest unsigned counter, even if a saved swap holds it. The bank lets only one of them clear, and whichever does, the snapshot's one question finds it. The other order makes a new swap.
So that this is rare, a swap first waits until the earlier one has had one try. A wallet thus has one swap on its way at a time. A server is unchanged.

| Option | Verdict |
|---|---|
| Ask about the next 299 counters | The bank could tie together all the swaps that later use them. |
| Wait for the earlier swap's end | A freeze or a pause would stop every sale. |
| Keep some counters for swaps that overtake, and ask about those too | Each would have to be left unused once asked about, which slows every restore. It also bounds how many swaps can be held up. |
| Give a swap that overtakes a name | A sale can need all six. |
| **Share the counter** | Chosen. If both swaps reach the bank, it can tie those two together. |

Tests: `a_snapshot_notices_a_sale_that_overtook_a_swap_which_never_reached_the_bank` and `a_payment_that_a_sale_overtook_is_made_once_and_is_not_taken_for_a_copys`.

**The unpaid invoice has no fix.** A wallet with no coins writes invoice 1 for 21 in one run, and nothing in the other. The bank stores nothing but spends, and this wallet can make none, so both runs leave it the same. The words
are then asked for invoice 1 at 22, and must refuse in the first run alone. The order is still paid only once, and an amount that has been paid wins. Test: `the_words_know_the_terms_of_an_unpaid_invoice`.

## kc-15: nobody learns who spent an archived coin

The payee spends a token in one run, and a thief in the other, and the payer asks only after the keyset is archived. A tombstone is 12 bytes of the serial's key, the same in both runs, and the answers would have to differ.
Keeping the spend would keep every record for ever, which is what archiving exists to end: retries are promised until 30 days after the expiry. Run `balance` while a token is out, which fetches its receipts in time.
Test: `a_payer_learns_who_got_coins_that_are_archived`.

## kc-18: words of 0.1.0 that have today's mark by chance

One phrase in a million has the mark. Such words may have been made by 0.1.0, which showed unsigned counters to a payee, or by a later release. Showing a counter leaves nothing at the bank that the words can find,
so a restore sees the same in both runs. It must leave the low counters in the first, and keep to them in the second, where other wallets are promised to find its coins.

An upgraded folder knows its release, and is safe. A counter's secret depends on its keyset, so the danger ends when the keysets of that time stop issuing: `tallow rotate seed` ends it at once.
Test: `old_words_that_have_the_mark_by_chance_use_no_counter_that_a_payee_has_seen`.

## kc-20: an invoice of 0.3.0 refuses a good token once its keyset stops issuing

A snapshot has such an invoice open. In one run nobody has paid it. In the other, 0.3.0 took a token for it after the keyset had stopped, on other outputs and under no name, and that folder was lost. The snapshot sees the
same in both: to the bank that swap is like any other token's. It must take a token in the first run and refuse one in the second. It refuses, since the token then stays its payer's. Write the invoice again.
The two runs are `an_old_invoice_can_be_paid_once_its_keyset_has_stopped_issuing`, which is marked, and `a_snapshot_takes_no_second_payment_after_an_earlier_release_took_the_first`.

**Weighed:** let every old invoice lapse at the upgrade, and delete the code that collects one on its own outputs. That refuses good tokens which clear today, and ends no case that `rotate seed` does not.

## An attempt to beat this proof

A model that did not write the proof tried to beat it, section by section.

| Id | Tried | Verdict |
|---|---|---|
| kc-9 | Work out a sale's excess from the signed counters, or give later swaps a name that has the amount received. | It stands. The counters give the amounts and not their orders. A new name reaches no sale that exists, and gives no evidence. `null` is a true answer. |
| kc-12, the spent coin | Make a payment wait for the swap that holds the smallest coins. | It had no proof, and is fixed above. |
| kc-12, the invoice | Use up a name for each invoice that is written. | It stands. A name needs a swap, and a new shop has no coin. |
| kc-15 | Keep a tag of the spend in the tombstone. | It stands. Tombstones that exist have none. And the payer could not check a tag, since it learns the payee's outputs only from the receipt. `untraced` is a true answer. |
| kc-18 | Give new words a longer mark, or skip 299 counters in each restore. | It stands. Words of 0.2.0 to 0.6.0 would still have the short mark, and nothing bounds how many counters 0.1.0 showed. |
| kc-20 | Take the token if no counter past the folder's own is signed, since no copy can then have been paid. | It stands. The source of 0.3.0 falls back on random outputs when no counter is in reach (`outputs` in `deal/means.rs`), and no scan finds those. |
