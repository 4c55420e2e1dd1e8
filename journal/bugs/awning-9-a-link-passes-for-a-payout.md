# awning-9: the teller says 'Payout ordered', with any amount and account, for a link that no payout stands behind

**Found by** a tester of the merchant server and its pages (a model), at 32d1b9f9.

**How it showed.** Cash out 1 at the teller. In the page's link, change the refund's amount to 5000, and the account. The page confirms that payout. It also confirms a true one after the bank has lost its melt.

**How bad.** An edited link passes for proof of payment; a melt that the bank lost stays 'ordered'.

**Cause.** A refund link is shown as sent whenever its quote is unpaid, and the account is only the link's word. The account came with screen-5's fix.

It is **open**.
