# api-1: a retry got a final 400 after its spend had cleared

**Found by** a tester of the public API (a model). [leads-4](leads-4-mint-retry-refused.md) is the same fault in a mint.

**How it showed.** A swap with too few signatures was under way at one gateway. The same swap, with a good witness, cleared at another. The first
bytes were then sent again, and got 10001 in 31 of 40 tries with no fault. A wallet that obeys the manual would drop outputs that it had paid for.

**Cause.** Identical spends share one execution. Those who joined late had it run again only after "not yet" or "frozen": the code listed the
outcomes that can change, and took a refusal for one that cannot. But a refusal of a witness stands only until the spend commits.

**Fix.** The list is turned round. A latecomer shares a success, which is true for ever, and nothing else (`Gateway::finish`). That also covers
12001, which a new keyset overturns, and any refusal that is added later.

We went through the gateway's other refusals. Those of the parser depend on the request's bytes alone. Status, restores and the treasury's other
calls are never shared, and each subscribed coin has a query of its own. `/v1/keys/{id}` had the same fault
([api-8](api-8-keyset-refused-on-a-pong.md)), and the first draft of [api-7](api-7-long-fields.md) would have added one.

**Cost.** A refused spend that others joined runs once more, however many they are. A payment that succeeds pays nothing.

**Test.** `a_retry_is_not_given_the_verdict_on_a_request_that_was_under_way_before_it`, in `crates/roles/gateway/tests/gateway/final_answers.rs`.
