# Settling a payment

## The problem

A payer hands over a token and hears nothing. The token may be lost, or the payee's swap may be, or only the reply. The
bank's status query looks like the answer and is not: "unspent" is true of a moment, and the payee's swap may commit in
the next. "Spent" does not say by whom. Stock wallets stop there.

## What we chose

**The payer races a swap to itself.** The bank honours one spend of a coin, so the race has one winner and both learn it.
`settle` asks for status first, only so that the usual case costs no outputs and no write to the log.

**The invoice fixes the payee's outputs.** Their digest and the token give the spend id, so a receipt tells the payer
whether the spend is the invoice's, with no word from the payee.

**One question at a time, saved first.** Every deal is a small state machine. Its question is on disk before it is sent,
carries a round number, and is dropped only for a final answer. Crash recovery is therefore not separate code: opening the
wallet yields the same requests again. Giving the same invoice or token twice names the same deal, so a duplicated
message and a user who reruns a killed command are one case.

## Options weighed

These were decided by argument, not built twice.

| Question | Rejected | Why |
|---|---|---|
| The invoice's keyset stops issuing before the token comes | The payee swaps for new outputs | It would be paid while the payer saw "not the invoice's spend". So the payee was refused, until [a new seed showed the cost](invoices-and-restore.md#an-invoice-whose-keyset-has-stopped-issuing). With 90-day epochs it is rare. With epochs of 6 to 12 s on three seeds in five, it hit about one simulated payment in eight overall. |
| Which key to lock to | The payee's lasting key | The bank sees every lock, and could link all of a payee's income. But a one-time key can be disowned. So the lasting key signs the invoice that names the one-time key. |
| When a locktime has passed, or a coin expired | The wallet's clock | A wrong clock would then lose money. The wallet sends the swap and lets the bank say "not yet" or "expired". Its clock only decides when to refresh. |
| Storage | One file for everything | Each payment would rewrite the whole history. The live state is one file, and a finished deal moves to its own. |

## What we found on the way

- **A refusal for any reason must be followed by a status query.** "Expired" says that our swap will not happen, not that
  nobody else's did.
- **Spent tokens could make a wallet unrestorable.** Each refused swap used up derivation counters, and a restore stops
  at a gap. Anybody could widen that gap for free. The counter now steps back after "already spent".
- **A damaged copy of a token blocked the true one**, since both name the same deal. A refusal of a signature is of those
  bytes only, so other bytes get another try.
- **Evidence with an unsigned invoice proves nothing to a third party.** A payer can take its coins back and write an
  "invoice" for those very outputs. `verify` says so.

The first three came up while writing the deals, and the last from reading the command's output. None came from a test.

## What the tests found

The simulated market passed its first 24 seeds, which said little, so we broke the wallet on purpose. Each fault failed
all 4 seeds tried: taking "unspent" as final, taking a timeout as a refusal, and not syncing a rename.

Two of the first thousand seeds then failed, and the fault was the bank's. With everything healed it answered almost
nothing for a minute. A store bounded its queue of disk look-ups by count, so on a slow disk the queue grew tens of
seconds deep. Signers gave up on those reads and asked all three stores again, which kept all three queues full. The
store now bounds that queue by delay and serves the newest first. The market found it because its clients never stop
retrying and do not cap how many questions are open, as the standard simulated clients do.

Our first million payments did not count. We had set loss, duplication and delay to 10, 10 and 12 percent, but they are
drawn independently and overlap, so only 28% of messages were touched. We raised the last and ran it again.

About one seed in 4,000 still fails, after all its payments have closed correctly: the operator's audit does not end
within the simulator's minute. In the one that we traced, two stores were rebuilding in chunks of 1 KiB on the slowest
disks that the simulator draws, with several times the records that those tiny buffers were sized for. They made steady
progress throughout. We left the limit as it is.

## What a later reading found

The simulated payers race and lose messages, but none forges a token. Someone who had not written the wallet read it with
that in mind. Each of these was then shown by a test that failed.

- **A forged token could be "cleared".** For archived coins the wallet asks whether its outputs were signed. An invoice's
  outputs serve every token that names it, so once it was paid, any token of an archived keyset seemed to pay it again, and
  its coins entered the purse twice. An invoice is now credited once, and a new token of archived coins is refused unasked.
- **The gap could still be widened for free**, with forged tokens in place of spent ones. The counter now steps back after
  every refusal but "already signed".
- **Settling could go on for ever.** If what a thief left only paid its own fee, the swap had no outputs, and the wallet
  took the bank's empty reply for an answer to another question.
- **A refresh of 2^64 or more tied the coins up**, since no swap can hold that much.
