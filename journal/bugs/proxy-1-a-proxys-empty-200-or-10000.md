# proxy-1: a proxy's `200 {}` or code 10000 passed for the bank's answer

**Found by** a developer (a model), as what [line-1](line-1-a-proxys-200-records-a-deposit.md) and [line-2](line-2-a-proxys-code-of-five-digits.md) left. It first got only a note.

**How it showed.** On real processes, behind a proxy that answered one call itself:

| The proxy said | To | The result |
|---|---|---|
| `200 {}` | A deposit, or an acknowledgement | Status 0, and nothing was recorded |
| 10000 | A query of a feed, or an acknowledgement | Status 3, which tells a core system to stop |
| 10000 | A swap that had cleared | `tallow issue` failed, and forgot the swap. A wallet reads the reply with the same code. |

**Cause.** Those two replies have nothing in them that only the bank could say.

**The rule.** Such a reply counts only if the bank has signed what it says, or the sender can see for itself that it is true.

**Fix.**

- An acknowledgement, and a refusal about the payout feed, are compared with the feed's last page, which was already signed.
- A report may carry a `challenge`, and its 200 is then signed. One without gets `{}` as before, so released callers see no change.
- 10000 counts for a swap or a report only if that has one of the flaws for which the bank gives it. Otherwise it is sent again. That also covers a request that was damaged on its way.

The signed deposit feed was the first plan for reports, since it needs no new field. A new deposit is on its last page, but a repeated one may be anywhere, so each repeat would read the whole feed.
After a loss every report is repeated. Deposits of 0.1.0 are in no feed.

**Cost.** One more call for an acknowledgement, and one more signature for a report. Another mint's 10000 to a sound swap gives status 4 for ever, not 3.

**Limits.** A core system that speaks HTTP must make these checks itself. A proxy's 10000 to the call for a mark still gives status 1, before any work is done. One that copies Cashu's other
codes, such as 11001, is a gateway that lies, and is believed.

**Every 200 is now signed.** That left a caller without a `challenge` with nothing to check. Its `{}`, and an acknowledgement's, now come with the bank's signature in the header `Tallow-Signature`. The body could take no field, since the released
`openapi.yaml` forbids one, and refusing reports without a `challenge` would have stopped every older core system. It costs one signature for each such call. It has no challenge, so it can be replayed, but says what was once true.
A caller that checks nothing cannot be helped by anything that the bank says, and must reconcile with the deposit feed.

**Tests.** Those marked proxy-1 in `crates/tallow/tests/operating/proxies.rs`, and `only_a_swap_with_a_flaw_is_refused_as_malformed`.
