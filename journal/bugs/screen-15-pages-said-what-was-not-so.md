# screen-15 to screen-26: the pages said what was not so

**Found by** a tester (a model), in Chromium, at 0.6.0. No money was lost.

**Two rules** cover most of them. A page shows a state that the server derives, and not one that a tab remembers or a flag blends. And customers read sentences
written for them, with amounts in their unit. The pages therefore never show a problem's `detail`. They word its `code`, or show the `message` that the server adds where it knows more.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 15 | At a slow bank, an unpaid order said "Do not pay again". | `pending` blended "a token is with the bank" and "the bank has not confirmed that none came". | The server gives a `stage`. `pending` stays for programs. |
| 16, 19 | The status page hid a pause behind a fault, and was green with mints held. | It chose one verdict, by rules of its own. | It lists the lines that `tallow status` prints for the books. |
| 20 | Nearly all money was frozen, and all was well. | Only a freeze of every coin counted. | The books have a `frozen` total, and a line for it. |
| 17 | "Above the bank's limit of 500000", for 5000.00. | The page showed the bank's text. | The teller words the limit from `/v1/info`, also before a payout's click. |
| 21 | With a fee of 1 a coin, the page asked for more after each try. | It added the refused token's fee, and a token of that sum has other coins. | It names the request's amount, which covers any token with the fewest coins, and does so before the first try. |
| 22 | A rejected payout stayed "ordered" during a pause. | Any 503 left the old view standing. | A known cause replaces the view, and says what has happened. |
| 18, 23 | The warning was out of view, and only the tab that pasted learned of a refusal. | | `confirming` replaces the ways to pay. The server remembers each order's last refusal. |
| 24 | After a rejected payout, the token was only "already spent". | | The page says where a refund waits, and links to it if this browser has the link. |
| 25, 26 | Rows without dates, blank pages, a parser's message, raw JSON | | Dates and states, a first sentence at once, and a page for unknown paths |

**Options that lost.** A 200 with a new state for a held top-up would break programs that repeat a call until it stops giving 503. A field for the limit in the bank's 503 would be exact,
but `/v1/info` has the figure already. Refusals on disk would let strangers fill it, so they are in memory, and a restart forgets them.

**A fault found on the way.** A top-up's link ended in its amount, so a link that was cut short was a good link for a smaller amount. The ticket now comes last.

**Tests.** Each names its bug, in `crates/tallow/tests/merchant/pages.rs` and `crates/tallow/tests/operating/{page,losses}.rs`.
