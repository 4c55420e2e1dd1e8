# spec-12: A stock wallet's restore silently misses the plain coins of an uncollected `send --order`

**Found by** a tester of stock wallets and standards (a model). It is **open**, and this is that tester's report.

**Rank:** 4. **Needs:** one ordinary fault (the wallet and its token are lost)

**Promise:** docs/wallets.md: "Plain coins come from the seed and a counter, as in NUT-13, so other wallets restore them too."

## Steps

A wallet with 1,000 runs `send 900 --order gift-1`. Nobody collects the token. Give the words to cdk-cli, and run `restore`. The script needs the wallets of `interop/install`.

## Expected

1,000.

## Got

100, with no sign of more. The 900 expire unless the words are also given to `tallow wallet`. It showed in 2 runs of 2. Nutshell missed such a token too, in one run.

## Cause

`crates/clients/wallet/src/orders/paying.rs:222` takes the plain coins of every named payment, refund and withdrawal from `Tallow_Token_v1` (`seed.rs:112`), and not from counters.

## Control

Without `--order`, cdk-cli finds 1,000.

## A fix to try

Put plain tokens on counters, and keep their first counter in the sealed note.

## Test

See its [known issue](../../README.md#known-issues).
