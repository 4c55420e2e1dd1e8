# load-8: a nearly full bank spreads its work, and pays for the packets

**Open. Found by** the target's peak [on many machines](../many-machines.md#detours), where the network took nearly half of the processor time that signing machines used.

**How it shows.** With regions 30 ms apart and one down, the bank cleared 37,000 to 47,500 of 50,000 payments a second. Status queries queued at gateways, and payments waited behind them for the client's HTTP/2 streams.

**Likely cause.** Work that has waited may go to any signer. When all are equally full that gains nothing, and each gateway then writes to every signer. Such links carried three fifths of one machine's packets.

**Tried.** [Three rules](../../experiments/detours/README.md), each of which fails a test of unequal load.

**Changed.** Work now goes [only to a signer that other gateways leave time](../detours.md). The bug stays open until a run on many machines shows the gain.

**Test.** `no_work_goes_to_farther_signers_that_other_gateways_keep_as_busy` guards the rule. None is sure for the cost. `bench/across.py` shows it with the shape `peak` and `zone-down`.

**No sure test:** only `bench/across.py` shows it.
