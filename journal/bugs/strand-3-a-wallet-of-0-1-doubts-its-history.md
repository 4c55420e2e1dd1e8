# strand-3: a wallet that 0.1.0 made doubts its history for good

- **Found by** a tester of the wallet's fixes (a model). It came with the fix of [note-1](note-1-a-retry-forgets-the-doubt.md).
- **How it showed.** In such a wallet, `settle` says "untraced" of a new invoice that has no token, where it said "not paid".
- **Cause.** The upgrade's scan counts as a sign of a copy.
- **Verdict.** The behaviour stands. Release 0.1.0 noticed no copies, so the folder may be one, and an invoice does not show its age. The answer is cautious and not wrong. The manual had not named this case, and now does.
- **Cost.** Such a payment ends with status 1, and its payee must write a new invoice.
