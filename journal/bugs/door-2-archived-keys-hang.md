# door-2: a request for an archived keyset hung for 55 s if its signer died

**Found by** a tester (a model) who was set on the fix of [api-8](api-8-keyset-refused-on-a-pong.md), which caused it. No release had it.

**How it showed.** When one signer was killed, the requests that it had just answered got a 503 after 55 s, though the others were well.

**Cause.** The gateway asked for a status, which a signer answers for a new keyset and an archived one alike. It told them apart by that signer's next pong, and had no way on
if none came. We had seen the gap, and had written it down as a cost.

**Fix.** It asks for a restore, whose answer tells all three cases apart. The wait for one signer's pong is deleted.

**Cost.** The answer about an archived keyset needs a store.

**Test.** `a_keyset_that_is_unknown_or_archived_is_refused_promptly_though_its_signer_dies_after_saying_so`, in `crates/roles/gateway/tests/gateway/final_answers.rs`.
