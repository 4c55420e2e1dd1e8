# Counters that payees have seen

## The problem

Release 0.1.0 made a locked output from the same counter as a plain one: the plain secret became the lock's nonce, and the blinding
factor was the same. A token shows both. That is harmless while the counter is never used again. But a restore cannot find a locked
output, so if a locked payment with no change was the wallet's last act, the restored wallet made its next coins there. The payee then
rebuilt each blinded output, had `/v1/restore` sign it again, and spent it. With the released binary the payee took 448 of 448, both
after a restore from words and after an old folder was put back.

A plain token shows its counters too. That is safe for another reason: they are signed, so the bank refuses to use them again.

## New payments

Locked outputs are now random. Nothing is lost by that, since no restore could find them.

## Seeds that have already leaked

The bank cannot help. A leaked counter looks like an unused one, and the payee knows exactly what the owner knows about it. The words
cannot tell where leaks lie either: any number of unpaid invoices can stand between the last signed counter and a leaked one.

| Option | Why not |
|---|---|
| Skip a few hundred counters after a restore | No distance that other wallets can cross is beyond every leak. |
| Skip far, and sign small coins along the way as stepping stones | Crossing 100,000 counters takes 2,000 coins for Nutshell's gap, and payees can take those that land on leaks. |
| Use the upcoming keyset, which 0.1.0 never did, from counter 0 | A restored wallet would be nearly alone in it, and so easy to follow. Nutshell is not shown that keyset. |
| Move every old wallet to high counters | Sound and simple, but every upgraded wallet would pay a fee and be lost to other wallets' restores for up to a year. |
| **Move those that cannot rule a leak out** | Chosen. |

High counters start at 2^30. They are still NUT-13, our restore always walks them for such seeds, and later keysets start at 0 again.
All coins are swapped there too, since 0.1.0 may already have restored the wallet and put coins on leaked counters.

| Case | Argument | Moves |
|---|---|---|
| The words were made by 0.2.0 | Nothing leaked. | No |
| Other words, and no coin of theirs is spent | A locked payment spends a coin. | No |
| Other words | Nothing can be ruled out. | Yes |
| A folder that agrees with the bank | A payment after the folder's last would have spent one of its coins, or one at a later counter. So all leaks lie behind it. | No |
| A folder that disagrees, that 0.1.0 restored, or that has a gap of 50 | It is, or has been, an old copy. On noticing that, 0.1.0 skipped 50 counters. | Yes |

A folder that stays, and ends on leaked counters, swaps one coin. Any wallet that is later given the words then starts past them.

**Telling the words apart.** New words are searched for until a hash of their entropy starts with 20 zero bits. They stay ordinary
BIP-39. The search takes a median of 50 ms, and 750 ms at worst in 30. Setting 20 bits would be instant, but would leave 108 to guess.
A mark at the bank, such as a coin at a special counter, would cost every new wallet a fee.

## What is left

- One old wallet in a million has the mark by chance. Restored from words, it is as exposed as it was.
- A copy that was put back and used under 0.1.0, until no trace was left, passes the check. So does one whose later history lies
  wholly beyond a gap of 3,000, until it collides with that history. Restoring from the words cures both.
- An invoice that a 0.1.0 restore wrote on leaked counters is still paid into them, so that its payer recognises the spend. The
  coins are there for one round trip.
- A folder with no coins cannot swap one, so another wallet's restore is safe only after its next income.

## What we got wrong

Our first plan trusted any folder that agreed with the bank. A folder that 0.1.0 had restored agrees perfectly, with its coins on the
leaked counters. The fixture keeps one, and a test robs it to show that the other tests try in earnest.
