# Noticing that disks have gone back in time

## The problem

Release 0.1.0 survived one bad sequencer disk at a time. Just beyond that it paid twice, with `status` green: two old disks, a
disk copied with its marker, or an honest `vouch` over a flipped bit. In every one of those cases a store held the first spend. The
bank had the evidence and never looked at it.

We started from a model-checked design (`experiments/rollback`): a hash chain, stores and signers that remember the furthest commit,
incarnations, and a roll call. The model leaves out trimming, how an incarnation is chosen, migration and time. Closing those
changed five things. [recovery.md](recovery.md) covers the command that brings a stopped bank back.

## 1. A nonce in each term, beside the chain

A hash can be checked only while its entry is at hand. A store that was down for an hour comes back with a mark that the log has
trimmed, and that is exactly the store that remembers a history which the bank has since replaced.

| Option | Why not |
|---|---|
| Trust old marks, as the model does | The witness that matters most is the one that was away. |
| Compare term numbers | A bank restored twice from one backup reaches the same term at the same position. |
| Keep a hash every 2^k entries | It misses forks that are shorter than the spacing. |
| Jump terms at random on a cold start | It deposes a healthy leader, and stores would still need a list of terms. |

So a leader opens its term with a random nonce, and sequencers and stores keep where each of the last 512 terms began (32 bytes each).
Any mark can then be placed on or off a history with no entry at hand. That also lets `recover` order two stores that stand on
different forks, which positions cannot. The chain remains for the one fork that a nonce cannot show: a leader resumed from an image
of its memory, which writes one term twice.

It also removed the design's `Upgrade` entry. Version 1 entries hash to zero and count as term zero, so the first opening is the
switch, and a version 1 store's position is a valid mark up to it.

## 2. The roll call is the query that was already there

The design has the sequencer call every store and signer. But they already poll each sequencer for the view, and a sequencer on an
empty disk does not know their addresses. So the reply carries the incarnations, and the next query carries them back with the
marks. A query that names our incarnation is the answer. No new message and no new connection were needed.

## 3. A marker no longer skips the roll call

The design lets a process with a marker join at once, and counts on a witness to object. That is a race: with b resumed from a copy of
its disk and memory folder, b and c can elect a leader and commit before b's store has started. The test
`a_marker_that_was_copied_with_its_disk_is_exposed_by_the_roll_call` holds that store back.

Now only two proven peers spare the roll call. The cost falls on a process restart while a zone is down: half a second, and two replicas
of each range must be up. We considered giving up on the second replica after 5 s. That turns "never" into "unless the store is slow
to open", and a store with terabytes takes longer than that.

## 4. Every start takes an incarnation, in two parts

The model numbers lives by magic. A real counter is on the disk in question, so a starting node guesses from its disk, and takes a
higher one whenever anybody knows better. Two starts can guess alike, so each count has a nonce.

Our first sketch had one counter, raised at every start. It loses the case that lineages used to catch: the node runs elsewhere as 6,
and the machine that it left restarts by its marker as 6 too, with a higher nonce. So there are two pairs, for cold and for warm
starts, and no restart can pass a cold start that superseded its machine. Sessions and challenges went away with this.

A process that is superseded does not exit, because its supervisor would start it again and the two would fight. It stands aside while
any peer hears from the other, and takes the seat back 2 s after that. So a delayed hello from a dead incarnation cannot retire a
live one for good.

## 5. Sequencers are witnesses too

A hello carries its sender's committed mark and the marks that it knows to be missing, and a mark that has been missing for a second with
no leader goes to disk. Without the first, a lone honest sequencer could not stop two that had gone back. Without the second, restarting
the signer that had raised the alarm would clear it. Gateways are not believed: they hold no secret, so they must not be able to stop
the bank.

## What raft-rs assumes

It takes equal terms and positions for equal entries, and panics if told to commit past its end. Each message is therefore checked
against the chain first (`group/forks.rs`). A heartbeat that commits what this very incarnation acknowledged and no longer has proves
that its memory was rolled back, and it rejoins as if after a reboot.

## Wrong guesses

- We thought that `Log::term` said nothing about positions past the end. It answered with the last term, and the first chain check
  panicked in 96% of simulator seeds.
- We kept the old rule that a store skips ahead once every sequencer lacks its next entry. If all three replicas are old, all three
  then give up their completeness and nothing can be recovered. The simulator found it in 0.5% of disaster seeds. A store with records
  now skips only once a peer holds what it needs.
- We meant to sync the store's mark every 100 ms and no more. `kill -9` then loses up to 100 ms too, for no reason, so it is also
  written, without a sync, every 10 ms.

## The rate of payments

The aim was to lose at most 3% against 0.1.0 (`96aa3be`). **That is not shown, and one-coin payments probably miss it where the
gateways are the limit.** The comparison covers every change since, not only this design. The two banks ran in turn under the newer
generator, each case on a new bank. Every signature was checked, with the status of about 1% of the coins, and no promise was broken.

```sh
python3 bench/machine.py --bank BINARY --bank-cores 0-15 --load-cores 16-31 "run --rate 38651 --duration 3s --audit 0.01"
```

An idle 32-core EPYC without IFMA, against `31af435`. Searches had tries of 2 s, overloads lasted 3 s, and steady rates 5 s. The
32-core rows share their cores with the generator. A first attempt offered rates meant for IFMA, and all its runs timed out.

| Measure | Bank's cores | Shape, and offered | 0.1.0 | `31af435` | Medians |
|---|--:|---|---|---|--:|
| `search`, thousands a second | 16 | One-coin | 22.9, 26.8, 25.6 | 25.6, 23.4, 24.5 | -4% |
| | | Wallet | 5.02, 5.73, 5.26 | 5.73, 5.73, 5.49 | +9% |
| Cleared in overload, thousands | 16 | One-coin, 38,651 | 30.7, 31.9, 32.0 | 27.7, 33.2, 32.5 | +2% |
| | | Wallet, 8,281 | 6.46, 7.58, 7.28 | 5.99, 6.98, 6.29 | -14% |
| | 32 | One-coin, 70,000 | 47.7, 46.5, 50.5, 51.3, 51.1, 50.9, 50.2, 49.5 | 48.4, 48.4, 48.8, 48.4, 52.4, 49.7, 48.6, 55.1 | -3.3% |
| | | Wallet, 16,000 | 10.5, 10.9, 11.1, 11.4, 11.4, 11.3, 11.7, 11.6 | 10.2, 10.9, 11.2, 11.3, 11.3, 10.9, 11.1, 12.1 | -1.3% |
| CPU µs a payment, steady | 16 | One-coin, 23,785 | 602, 597, 603 | 616, 605, 584 | +0.5% |
| | | Wallet, 5,096 | 2,761, 2,802, 2,745 | 2,859, 2,735, 2,864 | +3.6% |

Every pair of ranges overlaps. Cryptography is 70 to 90% of the work there and its own cost varied by up to a third, which hides the
other roles. In the 32-core runs the gateways took about 7% more CPU for a payment, and the stores 18% more for a wallet-shaped one.

So we also overloaded 8 cores of a shared EPYC with IFMA (load average 12 to 29 of 32), with the generator on 8 others:

| Cleared, thousands a second | Against | 0.1.0 | Newer | Medians |
|---|---|---|---|--:|
| One-coin, 140,000 offered | `31af435` | 88.9, 96.4, 110.9, 101.5, 68.3 | 75.9, 76.7, 77.9, 66.2, 62.3 | -21% |
| | `43e4815` | 91.0, 87.3, 78.9, 89.3, 72.8, 83.7 | 72.2, 84.0, 58.4, 76.4, 80.2, 77.9 | -10% |
| Wallet, 45,000 offered | `31af435` | 39.3, 41.3, 40.7, 42.1, 32.7 | 39.8, 41.2, 39.0, 27.8, 35.3 | -4% |

These are noisy, but one-coin payments were slower in ten pairs of eleven. At a steady 80,000 a second neither kept p99 within 50 ms
(60, 201 and 195 ms, against 165, 98 and 219 for `43e4815`). In overload the three gateway threads are about full, and a payment
costs them 36 µs, up from 32 (medians, `43e4815`). The sequencers' cost rose from 8.2 to 10.9 µs and the stores' from 5.4 to 7.3.
We suspected that the gateway's rounds of 2 ms make batches smaller. Rounds of 50 ms did bring the sequencers back to 8 µs, but the
gateways then cost more and cleared only 62.2, 63.9 and 77.5 thousand. The cause in the gateway is not yet found.
