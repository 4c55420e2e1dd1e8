# resend-1: after a loss, the recorder left out a deposit's unanswered report

The fault was the recorder's, and not the bank's.

- **Found by** the chaos scenario `rival-generation` at 6da1c039, with seed 3154710782. Its verdict was "unknown".
- **Cause.** A report took effect and timed out, and its deposit was then cancelled. After the loss, the recorder sent again only calls that had got a 200. So the cancellation got "not paid" until the sweep's deadline.
- **Fix.** It also sends the unanswered reports of cancelled deposits, as a core system would. No rule of the checker changed.
- **Test.** None but the scenarios that lose data.
