# field-12: behind a cache, a paid deposit was not minted

**Found by** a tester of real deployments (a model).

**Symptom.** Behind a cache that keeps what has no `Cache-Control`, `balance` showed 0 for a paid deposit and exited with 0. A rejected withdrawal stayed `sent`,
and `/v1/time` called a time of 45 s ago `current`.

**Cause.** The gateway sent no such header, and HTTP then lets a cache keep a 200 to a `GET` (RFC 9111, 4.2.2).

**Fix.** Every answer has `no-store`, errors and the operators' pages too, since a cache may also keep a 404 or a 405. The header is added where all answers are
written, so a new path cannot lack it. A preflight never changes, and says `max-age=86400`.

The first idea was to let caches keep `/v1/keys/{id}`. But that answer has `active`, and becomes a 12001 when the keyset is archived. Wallets keep the keys themselves.

**Cost.** 25 bytes for each answer over HTTP/1.1. Over HTTP/2 it is one byte after a connection's first answer.

**Test.** `every_answer_says_how_it_may_be_cached`, in `crates/server/http/tests/serve`.
