# Fetching the allocator's next block ahead

## The problem

The allocator's fast path was the largest function in a signer's main thread, and the second largest in a gateway and in the merchant's server. Of its time 85% was one load: that of the next free block's address
from the block that it hands out. A request's blocks are freed milliseconds after they were written, so they have left the caches by then.

## The change

mimalloc leaves that address in the block. The program's [allocator](../crates/tallow/src/allocator.rs) reads it, and asks the processor for that line. A prefetch of a wrong address is harmless, so only the gain
depends on the library, and a test shows that it still leaves the address there. The C library's allocator, which reuses warm blocks, had [lost before](http-cost.md#cold-memory).

## What it gains

One `fast` build had a switch. These are shares of a role's time in two profiles each, taken in turns, with the peak's mix over HTTP/2 on a busy Zen 4.

| % in allocating, and in copying | No prefetch | **One line** | The whole block |
|---|---|---|---|
| Signers' main threads | 7.1, 7.2 and 7.1, 6.8 | 2.6, 2.9 and 8.1, 8.4 | 2.9, 2.6 and 7.7, 7.4 |
| Gateways | 4.7, 4.5 and 7.8, 8.1 | 1.9, 1.7 and 8.2, 8.3 | 2.0, 1.7 and 8.3, 7.2 |

So it saves about 3% of a main thread and 2% of a gateway. We had expected the whole block to make copies cheaper too, and it did not.

Three banks at the same time on the same cores gave less. Against the bank without it, the main threads took 0.98, 0.95 and 0.97 for status queries, and 0.96, 1.03 and 0.99 for binary batches. The gateways took
1.03, 0.94 and 1.00, and 0.93, 0.99 and 0.97. **That is about 1% of a bank, and within the noise of any one run.**
