# A bank that is restored whole

The rule of ten minutes that this describes let coins clear twice, and [has been replaced](vouching.md).

## The problem

We put last night's backup on all three machines and started them. Every node agreed with every other, `status` was green, and `recover`
found nothing to do. A token cleared twice, and a payout number was used again. [Marks](old-disks.md) expose an old disk only if somebody
remembers more, and the only such witness was `admin/`, if an operator had run a command since the backup.

No disk can show the difference: a restored bank is, bit for bit, one that lost power when the backup was taken. What remains is that the
newest entry is old, and that no machine's uptime covers the gap.

## Options

| Option | Verdict |
|---|---|
| Ask after every reboot of all three machines | Rejected. A short power cut is common, and a backup that fresh is not. |
| **Ask if the newest entry is also over ten minutes from the clocks** | Chosen. Ten minutes is a judgement: longer than a reboot, and shorter than restoring three machines. |
| Ask whenever no marker vouches for a disk | It would also catch containers that are restored on hosts that stay up, but would stop every planned shutdown of containers. |
| A witness outside the bank | It needs a service that we cannot assume. The treasury is one that every bank has, so it now keeps a mark. |

## Where the hold lives

A flag in the log needed a new stored format. Refusing to elect a leader would have left nobody to take the answer, and made each long
power cut a new generation. Instead the leader is elected and sets no [anchor](measured-time.md). The evidence is then what it was, so each
later leader, after any restart, finds the same doubt. The answer is simply that the anchors are written. Clocks that boot 8 hours wrong
and are mended end the hold unaided, as does a machine that stayed up and is heard late.

A held leader tells signers that it does not lead. Turning claims and barriers away was not enough: a gateway refuses an unknown keyset for
good on the word of any ready signer, and a restore may have undone that keyset. It refuses operators' changes too. `confirm-time` writes
anchors, so it would otherwise have passed for an answer.

`--accept-loss` is an ordinary recovery with an unknown loss, so payout numbers jump and later witnesses are overruled. A sequencer takes
the first entry of that generation as the answer, so a command that is interrupted does not leave the loss granted and the bank held.

## Ordinary use

| Case | Why it is not held |
|---|---|
| An idle bank | Log time is written every second. |
| A new bank that starts days after `init` | It has no anchor and no coin. A bank that has run but issued nothing is held, since its backup looks the same. |
| An upgrade from 0.2.0, however slow | A machine that stayed up matches its anchor. |
| An upgrade from 0.1.0, which has no anchors | Two machines booted before the newest entry, by their own clocks. |
| One wrong clock | Two clocks that are near the entry are enough, and one is not. |

Clocks that are far *behind* the entry hold the bank too. A machine that boots in 1970 would otherwise hide any restore.

## The treasury's mark

The treasury reaches the bank only through gateways, which are not trusted with marks, since a false one stops the bank. So the bank signs
the mark that it hands out and takes back only its own, and the signature doubles as the file's checksum. The call needs the treasury's
key as well, because the log's position tells when an idle bank clears a payment.

Adding the mark to each existing call would have changed what core systems sign. A call of its own costs a command two round trips.

With a read-only folder, both kinds of command once kept no mark and said nothing. A core system reads only exit statuses, so the treasury's
commands now refuse before they do anything. An operator's commands warn and go on, since a full disk must not keep anybody from `status` or
`recover`. Keeping the mark in some other place would split it between users and machines, where no backup plan expects it.

## What we got wrong

- A container that restarts with the same boot id is told by its smaller uptime. While the bank was held, that uptime grew past the
  anchor's, the machine seemed to have stayed up, and the hold ended by itself. A held leader now voids such anchors in the log.
- Putting the question only to a leader let `recover` say "nothing is lost" of restored stores under empty sequencers. It now applies the
  same function to the history that it would start from.
