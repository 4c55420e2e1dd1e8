# store-3: the bank stopped for good at about 7,630 live keysets

**Found by** a tester of the stores (a model), who aged a bank with epochs of 10 s. With `active = "1h"` it takes 318 days.

**How it showed.** Every request got 503, and each signer logged that a message was over the limit.

**Cause.** The transport dropped any message over 16 MiB, and told no sender. A signer's answer to a ping holds all public keys whenever the gateway's are
old, so once that answer was too long, every later one was too. The same limit lay in wait for all that holds a view or a ledger: a recovery's
order (treasury-5), Raft's snapshot with its four audits, a sequencer's status, and a store's skip ahead.

**Fix.** The limit is there to bound what a gateway, which faces the public, can make a signer hold. It now applies only to gateways, which send nothing
that grows with age. Other nodes may send all that a frame's length can say, 4 GiB. One long message does not count towards a full queue, or it
would always cost the message after it. Nothing stored changes, so a bank that has stopped in this way runs again after the upgrade.

Splitting a message into frames was proposed. It does the same with more code, and beyond 4 GiB the log's own frames and the nodes' memory end anyway.
Sending only new keysets would be cheaper to run, but mends one message of six.

**What still grows.** A bank was aged to 18,360 keysets on 0.3.0, where it had stopped, and then upgraded. It cleared payments, passed four audits, and refilled an empty sequencer and
store in 3 s. But in a debug build on a busy machine, signers took 76 s to start and up to 1 GB, and each new keyset held payments up for as long as 4 s. So `check` and `init` now
refuse a new bank with over 20,000 live keysets, unless it is for trials. Archived keysets still cost a signer's start and memory for ever, since a retry may need their keys.

**Cost.** None for short messages. A node with a valid certificate, other than a gateway, can make a peer buffer more than before.

**Test.** `a_message_of_any_size_gets_through_between_the_inner_nodes_and_so_does_the_next`, in `crates/server/runtime/tests/transport.rs`, and `crates/tallow/tests/operating/many_keysets.rs`.
