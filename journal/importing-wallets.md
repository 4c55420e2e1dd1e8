# Importing the wallets of four releases

## The problem

Up to 0.4.0 a wallet was a folder of JSON files, and the live code read every version of them as it was. So rules for 0.1.0 reached into scans, sales and counters: `Leaks`, `Signs`, `Cause`, `is_named`,
`is_copied` and more. The new core keeps a database, and must open those folders whole, at whichever write their last command was killed.

## The choice

One module, `crates/clients/wallet/src/import/`, reads a folder offline into plain rows. The shop adds those that it lacks, in one transaction, and then `state.json` is replaced by a version that old programs refuse.

| Option | Verdict |
|---|---|
| Keep the old core, and have it finish its deals before the import | It needs the bank, never ends while a lock or a freeze holds a swap, and keeps 4,483 lines alive. Not built. |
| Take the seed, and restore from the bank | It loses invoices, evidence, locked tokens, coins on random outputs, and which tokens have been reported. Not built. |
| Convert each deal, and send each saved swap again unchanged | Built. The bank's retry gives every doubt its one answer. |

The module has its own types for the old files, so that a change to a live type cannot change what it reads.

## Rules that were not obvious

- **The state or the deal's own file?** A crash leaves the file one step ahead, and the state's swap repeats that step exactly. A backup that was copied over the folder leaves the file far ahead, and the state's swap would
  make a second token. The file wins if it has a token that the state's swap does not make.
- **A take-back forgot its token.** The state kept only the coins whose fate was open. The whole token is still in the deal's file.
- **A refusal that the old wallet might revise is not imported,** such as one for a damaged copy. The bank is asked afresh. Nor is a swap of coins that were already spent: it cannot commit, and its "success" would credit the wrong invoice.
- **0.2.0 wasted counters.** Its refused swaps could leave over 400 unsigned, so the import starts no further than an invoice could have reached.
- **The old files stay where they are.** Moving thousands is not atomic, and old programs need `settings.json` and `line.json` to get as far as the refusal.

## A wrong guess

The first version ended every unfinished payment of 0.3.0 or earlier as "untraced" if the folder was a copy, since such a payment has no name and the original may have gone on. That is safe, but every folder that
was moved to a new machine is a copy. The fixture `killed-pay-2` failed: a `pay` that was killed could no longer be run again. The order now carries the coins that it had set aside, and goes on only if the bank says that they are unspent.

## What it costs

- Every folder of 0.1.0 moves its coins to high counters, for a fee. The old wallet spared one that agreed with the bank, by guessing from a scan. Until the coins are spent, only this wallet restores them.
- An invoice of 0.3.0 or earlier lapses with its keyset: see [sale-6](bugs/sale-6-a-sale-from-before-the-upgrade.md).
- The old files have no times or fees, so imported history has none.
- A plain token that a lost copy received under 0.4.0, for no invoice, bears no mark. A copy now gives 3 for it, where the old wallet searched its own outputs and gave 5. Neither brings money, and neither ships.

## Tests

`crates/tallow/tests/payments/upgrade.rs` opens wallets that each release wrote, killed at each write of `pay`, `receive`, `settle` and `restore`, and of `send` for 0.4.0. It also kills the import at each sync, and copies an old backup over an imported folder.
No fixture has a swap that a freeze had shelved, or a take-back that was partly done, so those were tried once by hand: 0.4.0 was left in each state behind a proxy that dropped the swap, and again behind one that lost its reply. All four folders ended with the right outcome and balance.
