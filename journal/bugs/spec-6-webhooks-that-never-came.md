# spec-6, spec-11, field-3: webhooks that never came

Found by testers of the specifications and of real deployments (models).

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| spec-6 | A new secret dropped the sales that were still to be delivered. | The cursor moved to the feed's end whenever there was no webhook. | It moves only for a shop that has never had one. |
| spec-11 | None came with `all_proxy=socks5h://…`. | reqwest was built without SOCKS. | It has that feature. |
| field-3 | After an outage, a slow receiver got the same 250 events for ever. | A failed page was posted whole again. | A failure halves the page, and a success adds a quarter. |

Testing for a stored cursor, as spec-6's report proposed, would have sent the past to a first webhook, since any `configure` stores one.

**Cost.** A webhook that is set again gets the events in between. A repeated page may be shorter, with another `webhook-id`.

**Tests.** `crates/tallow/tests/merchant/webhooks.rs` has one for each id.
