# assay-6: an output that is moved to the next keyset is burnt

**Found by** a tester of the fix of [coffer-13](coffer-3-one-signature-two-requests.md) (a model).

**Symptom.** A `SIG_ALL` request outlived its outputs' keyset. Whoever had seen it sent it under the new keyset, and outputs whose locks name the old one could never be spent.

**Cause.** NUT-11's message covers no keyset, and the bank refused every coin whose lock names another.

**The move cannot be stopped.** The moved request is, byte for byte, what an honest wallet with the same blinded outputs sends after the change. A bank that has seen neither must answer both alike.
So the marked test, which asked for a refusal, could never have passed. The fix ends the loss.

| Option | Verdict |
|---|---|
| Record each message that gets 12002, and refuse it from then on. | A co-signer or a carrier just holds the first request back. |
| Let the usual witness open the coin under any keyset. | A published witness would open a twin again, unless each spend searched every keyset. |
| **Let another message open it, at the amount that is named.** | Chosen. It has its own serial and its own witness, so it neither uses up nor opens the coin that is named. No stock wallet can be tricked into that signature. |
| The same at any amount. | In one keyset the two share a serial, so a payee could kill a dear coin for the price of a cheap one, and leave no evidence. |

A path that needs no key opens the moved coin too. Whoever can take that path can take the named coin as well.

**Cost.** A new message in the protocol, which `lock::sign` chooses by itself. No wallet that we know of makes such outputs in a `SIG_ALL` spend, or looks for moved outputs: a program that shares
signed requests with others must restore them under the new keyset.

That message let a payer cheat a stock wallet, so such a coin has since lost its refund, and `SIG_ALL` no longer needs it: see [ledger-3](ledger-3-a-lock-shut-to-its-payee-alone.md).

**Test.** `an_output_that_was_moved_to_the_next_keyset_opens_to_its_owner_and_to_no_usual_witness` in the signer.
