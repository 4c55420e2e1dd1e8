# booth-2: a webhook that is set again after resume skips the sales since the restore

**Found by** a tester of the merchant server and its pages (a model), at 21dd0323.

**How it showed.** Take a backup, and then set a shop's first webhook. Serve the backup, and sell order 1. Run `resume`, set the webhook again, and sell order 2.
Only order 2 is posted. If the webhook is set before `resume`, both are.

**How bad.** A paid order is never announced, though the feed has it. The manual gives the safe order. But the server's message and `resume --help` ask only for keys to be
replaced first. The fix of awning-11 misses this, and did not cause it.

**Cause.** `webhooks::place_cursor` keeps the restored cursor only while the shop is held.

**Fix.** The hold places the cursor where the copy ended, and notes that the shop has had a webhook. So neither `resume` nor a later `configure` moves it.

**Cost.** A first webhook that is set long after a restore or a move gets every event since then.

**Test.** `a_webhook_that_is_set_again_after_resume_skips_no_sale`.
