# api-7: a stranger's long fields had other clients' payments dropped

**Found by** a tester of the public API (a model), and apart from that by a tester of the treasury ([treasury-3](treasury-3-long-payment-id.md)).

**How it showed.** One client sent unsigned deposits whose payment ids had 4 MB. Up to 571 honest payments were held for 55 s and then got a 503.

**Cause.** Only signers limited a treasury call's text, and the gateway weighed every such call but a mint or a melt as nothing. So the guard that
keeps a message to a signer short never fired. The transport dropped the whole message, and each repeat built the same one.

**Fix.** There are two parts, and either ends the fault.

- A call weighs what it encodes to, so no field can be forgotten. That counts against its lane's memory and the length of a message. It also counts
  as work, so a long call leaves the payments' lane.
- The gateway refuses an overlong unit, destination, mark or payment id at once, by name, with the code that a signer gave. The match over calls has
  no default arm.

**What nearly went wrong.** The plain fix refuses every payment id over 1,024 bytes. But release 0.1.0 took any length, and a signer answers the retry
of such a deposit with 200. A 400 from the gateway would be a false final answer, and the core system might return money that was credited. So the
catalogue now says whether 0.1.0 created the bank. In such a bank, and until the gateway knows, a long id is weighed and passed on.

**Cost.** An overlong field now gets its 400 before the signature is checked, where an unsigned call got 403. Asking for the state of a melt quote
that no bank could have issued gets 10000, where it got `UNPAID`. Swaps are not touched.

**Tests.** `crates/roles/gateway/tests/gateway/long_fields.rs`.
