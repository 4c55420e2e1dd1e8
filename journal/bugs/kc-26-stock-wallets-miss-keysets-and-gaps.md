# kc-26: cdk-cli misses a new keyset, and Nutshell's restore stops at a gap

**Found by** a reader of the project's own documents (a model). **It has no fix in Tallow,** since each fault is a line of another program. Neither destroys a coin.

## cdk-cli 0.18.3 cannot receive a token of a keyset that it has not cached

**The lines,** in the `cdk` 0.18.3 crate. `receive` decodes a token at `src/wallet/receive/mod.rs:77`, by `token_proofs` (`src/wallet/keysets.rs:180-197`), against the keysets that `load` gives.
In a process that has just started, `load` returns what the database has, however old, and does not ask the mint (`src/wallet/mint_metadata_cache.rs:445-449`). Each command of cdk-cli is such a process.

**Why no bank can help.** The command fails without having asked for the keysets, so only what the bank listed earlier counts. It lists the next keyset early, which covers one rotation. A wallet can sleep
through any number, and the keysets after a `rotate seed` cannot be known before it.

**What to do.** Have the wallet make any swap of its own, such as a locked payment to itself. The bank's 12002 makes it fetch the list. The token is unharmed.

## Nutshell 0.21.0 stops a restore at a gap

**The lines.** `restore_tokens_for_keyset` in `cashu/wallet/wallet.py` asks for 25 counters at a time, and stops after 2 empty batches (line 1398). NUT-13 advises 3 batches of 100.
It also never resets `empty_batches` (lines 1408, 1418 and 1427), so it counts them in all, and not in a row as its own comment says.

**Why no bank can help.** A wallet with no coin past counter 50 and one with coins past counter 250 send the same two batches, and the bank sees only blinded points that it never signed. It cannot tell them apart,
and has no true answer but "none" for either. Our own wallet [leaves no such gap](wallet-21-nutshell-restores-a-part.md) any more.

**What to do.** Run `cashu restore --to` with a large number, or restore the words in `tallow wallet`.

## Underpaid fees

No run shows one: Nutshell and cdk-cli each paid eight amounts from one coin at 700 ppk, and added enough every time. A merchant's request also allows for a whole token's fee. A token that is short is refused, and stays its payer's.

**Tests.** `test_a_long_dormant_cdk_cli_receives_at_once` and `test_nutshell_restores_the_coins_behind_a_gap_that_nut_13_allows` in `interop/`, which are expected to fail.

## An attempt to beat this proof

A model that did not write the proof tried to beat it. It read each line above in those releases' sources, and found it as stated.

- **Give cdk-cli tokens with whole keyset ids.** `from_short_keyset_id`, in the `cashu` crate's `nut02.rs`, looks up a version 2 id of any length in the cached list, so that fails too.
- **Have the bank fill Nutshell's gaps.** It cannot tell which points are a wallet's counters, and a signature that nobody paid for is money.

Nutshell also cannot receive once it has slept, with coins, until their keyset was archived. `load_mint_keysets` keeps an unlisted keyset that has coins (`cashu/wallet/wallet.py:316-321`), clears `active` only for listed ones (line 353 onwards),
and `activate_keyset` takes the first that is active (lines 417-420). A bank that listed archived keysets for ever would avoid that, but every new Nutshell wallet would then fetch the keys of each. That was not built, and has no marked test.

**Verdict:** it stands, since each fault is a line of another program.
