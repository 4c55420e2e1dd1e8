# screen-34 to screen-41, and patron-4: the example wallet hid money, and misreported payments

**Found by** two testers, both models, who used `bindings/js/example` of 0.7.0 in Chromium. App developers copy that page. It now states only what the library has told it, and shows every unit of money under a name.
The tests are in `bindings/js/test/example.test.ts`.

| Id | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| screen-34 | A balance of 100 showed as 64 during a payment, and as 0 in a freeze, with no reason. | Only `available` was drawn. | `tiedUp`, `frozen` and `expired` are drawn too. | "money that cannot be spent now is shown with the reason" |
| screen-35 | A restored wallet found a paid top-up, and then told its user to transfer that amount again. | The search for earlier top-ups ends by making the next one, whose notice replaced the news. | If the search finds a top-up that this browser had not seen, the page says only that. | "a restored wallet that finds a paid top-up asks for no second transfer" |
| screen-36 | A token that its payee accepted and never collected could not be settled. | `delivered` had no button. | It has one. | "a token that its payee accepted and never collected can be taken back" |
| screen-37 | A second tab's failed Create changed a funded wallet's bank. | The address was saved first. | It is saved once the wallet is made. | "a second tab that fails to make a wallet changes nothing" |
| patron-4 | A standing request that was pasted again gave "Paid", and paid nothing. | The id was the text's hash, so the second payment was a retry. | Once a payment has ended, the page asks whether to pay again, under the next id. A payment by another copy is called that. | "a standing request is said to be paid only when it has just been paid" |

The same changes cover most of the smaller finds, which have no tests of their own. A request for one use that was settled now says to ask for a new one (screen-38). The history has fees, and calls money that came in "received" (screen-39).
The wallet is drawn before it is renewed, and a payment says that it is under way (screen-40). A form keeps its text after an error, a notice scrolls into view, and a comma may stand for the point (screen-41).

A locktime is now a date, a cancelled top-up is announced, and a web page at the bank's address is called that. The last two have tests in the same file.

## Still open: the rest of screen-41

A request in another unit is confirmed in the wallet's own before it is refused, since `inspect` gives no unit. `inspecting_a_request_tells_its_unit` is expected to fail.

## What those fixes bred: porter-5

A tester of the fixes, a model, found two faults. Saving the address only once the wallet was made hid a wallet whose restore was interrupted by a reload, so the address is now saved first, and put back if that fails.
And the page took a payment for unfinished until the next Refresh, so it handed out a spent token again. It now renews before it decides, and calls a retry a repeat.
The tests are "a reload during a restore opens the wallet" and "a standing request whose token was collected gets a new token".
