# port-1, port-5: a full room turned the newcomer away, and spared whoever had filled it

**Found by** a tester of the public port (a model).

**How it showed.** A stranger left forgeries waiting in the suspects' lane. Copies of them on 3,800 connections then shut a thread to
newcomers for 18 s (port-1). Or 100 batches, each with one copy and 999 refusals, got 97% of other batches' swaps a 503 (port-5).

**Cause.** A copy joins its twin with no admission, and its connection kept its credit, so eviction took it for a payer's. And when
the batches' 64 MiB were full, the batch in hand was ended.

**Fix.** A client whose copy joins any lane but the payments' loses its credit, so a full thread takes it from the network that holds
most. The batches' room also takes from that network.

**Not taken.** The tester's rule was to exempt no class from eviction. Then a crowd behind one address would lose its held payments
in an outage, and a stock wallet that loses one throws its outputs away. A stall is not worth that.

**Cost.** A retry of a large swap that still waits uses up its client's credit, until the swap clears. A copy that joins before its
twin is moved to the suspects' lane keeps its credit.

**Tests.** `a_copy_of_a_suspects_spend_waits_without_credit_and_a_copy_of_a_payment_keeps_its_own` and
`a_full_room_ends_the_batches_of_the_network_that_holds_most`.
