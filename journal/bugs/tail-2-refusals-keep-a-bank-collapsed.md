# tail-2: refusals keep a bank collapsed

**Found by** a model, on the rig of noisy machines.

**How it showed.** Two machines, each with a gateway and a signer on one core, lost half of their time for 5 s. Fifteen seconds later the bank still cleared less than was offered, and had given 700,000 refusals.

**Cause.** A queue that had begun to refuse shrank to 0.3 s. Clients sent each refused request again, and refusing it again took the time that would have cleared it.

**Fix.** A gateway [holds what it can](../holding-not-refusing.md), and lets new requests pass the backlog. That entry also says what is left past the queue's bounds.

**Tests.** `clients_that_repeat_each_refusal_cannot_keep_the_bank_collapsed`, whose trial collapsed in eight seeds of eight before, and `nobody_is_refused_for_an_overload_that_passes`.
