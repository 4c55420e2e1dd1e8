# booth-2: a webhook that is set again after resume skips the sales since the restore

**Found by** a tester of the merchant server and its pages (a model), at 21dd0323.

**How it showed.** Take a backup, and then set a shop's first webhook. Serve the backup, and sell order 1. Run `resume`, set the webhook again, and sell order 2.
Only order 2 is posted. If the webhook is set before `resume`, both are.

**How bad.** A paid order is never announced, though the feed has it. The manual gives the safe order. But the server's message and `resume --help` ask only for keys to be
replaced first. The fix of awning-11 misses this, and did not cause it.

**Cause.** `webhooks::place_cursor` keeps the restored cursor only while the shop is held.

**A fix to try.** Keep the cursor if the shop has had any hold: `restores::hold` can set `WAS_SET` once it has placed it. A first webhook that is set long after a move would then get old events.

It is **open**. No fix was tried, and it has no test yet.

[A patch](booth-2-5-6.patch) has a test that was seen to fail, and for booth-2 and booth-5 a fix that was never run. It is not merged.
