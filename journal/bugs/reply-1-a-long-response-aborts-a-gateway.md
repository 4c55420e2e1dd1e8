# reply-1: a long response over HTTP/2 aborts a gateway

**Found by** a tester (a model). Commit d86825b5 made it, and no release has it.

**How it showed.** One status query about 50 coins over HTTP/2 ended the gateway, every time.

**Cause.** That commit served a request that came in one frame on its connection's task, and moved it to a new task if its response was over 4 KiB. The new task's account had never counted the request as waiting
for the bank, so ending the wait overflowed. Our tests asked about 1 coin, whose response is short, or 1,000, whose request takes several frames.

**Fix.** The commit is reverted. It saved about 5% of the gateway's time over HTTP/2, which is too little for a second path through the accounts.

**Test.** `responses_of_every_size_arrive_whole`, in `crates/server/http/tests/serve/main.rs`.
