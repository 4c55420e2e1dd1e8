# Redeeming expired coins

**The problem** ([kc-11](bugs/kc-11-an-expired-coin-is-lost.md)). A coin that expired was lost. We had called that the price of bounded records. But stock wallets never
renew their coins, so it was no corner case: with coins of four minutes, cashu-ts and cdk-cli lost nearly all of 1,000 while they paid steadily.

Nothing needed to be lost. Signers keep every keyset's keys, tombstones last for ever, and an expired keyset takes no more spends. So the bank can always
tell whether a coin is genuine and unspent.

## Who decides

| Option | Verdict |
|---|---|
| Let a plain swap take expired coins | It ends expiry. Every keyset's liability and stolen key would stay live, and strangers could cause reads of tombstones at will. |
| The command checks the coins, and then runs `issue` under an id made from each serial | Tried as a script. It needs the vault beside the treasury, status goes on saying `UNSPENT`, a live twin of a locked coin stays spendable, no cap holds, and the books call it new money. |
| **A swap that the treasury signs** | Chosen. The signer's own code checks signatures, locks, twins and outputs, and recognises retries. The treasury adds only its consent. |

## Where the record goes

| Option | Verdict |
|---|---|
| In the coin's own keyset | Archiving turns it into a tombstone, which has no spend id, so a retry could not be told from a rival. Audits cannot recount an archived keyset. |
| One keyless epoch for all | The cap for each keyset then needs a table in the ledger, which no recount or pooling could rebuild from records. |
| **One keyless epoch for each keyset** | Chosen. Keysets' numbers stay below 2·10^9, so 2,200,000,000 + N is free. A claim's encoding and the stores did not change at all. |

That epoch's `spent` is what was redeemed, and its balance starts at what its keyset had outstanding. So the cap is the ordinary rule against overdrafts, with the
ordinary alarm. It gives way by an accepted loss and no more, as a live keyset's does. A cap that never gave way would strand honest holders for good if a loss took the records of their issue.

The record has the serial's own key. So a status query without a keyset, the search for twins, and the leader's table of recent writes all find it unchanged. Only
a query that names an expired keyset makes a second look-up. A swap of live coins makes none.

## Smaller decisions

- **It has its own spend id.** The holder's swap with the same outputs was refused for good, and a refusal is final.
- **A coin that has not expired gets a 503,** since the same request would clear later.
- **It pays no fee.** The holder pays one when it swaps the new token.
- **A revoked keyset is never redeemed.** A recoup needs the record of the output, which archiving deletes.
- **`/v1/keysets/expired` was not planned.** A `cashuB` token holds 8 bytes of its keyset's id, and no list had archived keysets, so the command could not even name such a coin.
- **The command keeps each attempt, and finds them by coin.** By token, an overlapping token would be paid again after a loss took the first record. It prints
  an earlier token only for the very same token and `--order`. At first any that had all of its coins would do, but [a payer's has](bugs/ember-1-a-payer-is-shown-its-payees-new-token.md).
- **The new coins' secrets are derived,** one coin for each old one. They were random at first, and [a copy of `treasury/` could not find them](bugs/sluice-2-a-copy-refuses-the-same-redemption.md).
- **A freeze of any keyset stops them all,** since [an operator sees no archived keyset](bugs/ember-3-a-freeze-leaves-archived-keysets-redeemable.md).
- **Our wallet hands out a token, and does not make the outputs.** That way is the same for every wallet. The treasury then knows the new coins until they are swapped, as it does those of `issue`.
  A program that minds can bring its own outputs.

## Tests

The simulator's clients redeem coins that are unused, spent, locked, twinned, forged and about to expire. They race redemptions with each other and with swaps, through every fault and disaster.
As one move among twenty, that gave only 101 redemptions in 240 seeds, since most seeds have no expiry. It now comes on top of the other moves once a keyset is old.
That gives 812 in 400 seeds, and each of five broken rules is caught within the first six.

With stock wallets, all three exported their expired coins, and the treasury redeemed them. We had expected each to receive the new token too, but only cashu-ts always did.
cdk-cli reads a token against its cached keysets (kc-26). Nutshell 0.21.0 keeps a keyset that is no longer listed, with its stale `active`, while it has coins of it (`load_mint_keysets`
in `wallet/wallet.py`), and then asks for outputs there. So the manual says to receive in a new wallet.
