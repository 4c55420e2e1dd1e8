# What a coin costs behind the gateway

## The problem

With [the new engine](faster-signing.md), a wallet-shaped payment still cost over two thirds of what it did in 0.1.0. On five cores of a
Zen 4, in overload, its CPU went to cryptography (52%), gateways (17%), stores (11%), signers' own threads (10%) and sequencers (10%).
Outside the engine's kernels and SHA-256, only `memmove` reached 1% of the bank.

## Weights with fewer terms

Each term of a weight costs an addition for each point that the weight covers. A weight had one term in each of h separate ranges of
positions, which needed 25 terms for 114 bits and 10 for 60. Now its terms fall anywhere among the 126 positions, so long as no two are adjacent.

| Question | Argument |
|---|---|
| Are the weights still distinct and not zero? | The [reviewed argument](batch-signer-review.md#the-arguments) never used the ranges. Take the lowest position at which two weights differ. If only one has a term there, they differ modulo 2, since a unit is odd. If both do, they differ modulo 4, since the next terms are at least two places higher. Each is smaller than 2^125·4/3, so a difference has a norm below 2^253, and no multiple of the prime above n has. |
| How many are there? | C(127 − h, h)·6^h: 2^60.2 for the audit with 8 terms, and 2^118.3 for coins with 19. With 18 it would be 2^113.7. |
| Is each as likely as any other? | Yes, exactly, if SHA-256 of a secret seed is random. The h places are drawn one at a time from 127 − h, again if taken. Moving the i-th lowest up by i maps such sets one to one onto sets of positions with no two adjacent. Every draw throws away the bytes that would favour some values. |
| Does timing show more? | Drawing now takes a time that depends on the weights. They were already public once drawn, and are used once. No secret meets new code. |

A model that had not written the change checked each of these arguments, and the tests that changed with them, and found nothing wrong.
