# awning-9: the teller says 'Payout ordered', with any amount and account, for a link that no payout stands behind

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** Cash out 1 at the teller. In the page's link, change the refund's amount to 5000, and the account. The page confirms that payout. It also confirms a true one after the bank has lost its melt.

**How bad.** An edited link passes for proof of payment; a melt that the bank lost stays 'ordered'.

**Cause.** A refund link is shown as sent whenever its quote is unpaid, and the account is only the link's word. The account came with screen-5's fix.

**Fix.** The link keeps its token, and the page says "Payout ordered" only when the bank answers that token's melt. If the bank has lost the melt, the link offers it again, under the same quote. A link with only a refund still collects that, and confirms nothing.

**Cost.** Links are longer. Those of 0.5.0, and those whose token is archived, no longer confirm their payout. No test has the lost melt.

**Test.** `a_link_with_a_made_up_refund_is_no_proof_of_a_payout`.
